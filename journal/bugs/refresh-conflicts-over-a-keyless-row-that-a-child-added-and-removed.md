# A refresh conflicts over a row without a key that a child added and removed

**How it showed.** In a run of the promise check, a branch took a row without a key from its child. The child removed the row and merged into main. The branch's refresh was then refused:
"main took this change from the target", though main had not. Nothing is lost. With a key the refresh lands, and 0.4.0 fails the case too.

**Found by.** The second reader of the promise check.

**Cause.** Main's ledger has no origins, and the child's two writes cancel in it. So a refresh saw only that main had received the row and did not hold it, which is also what an exclusion or a choice leaves.

**Fix.** The receipts tell the two apart (`manifest/ledgers.go`). They had main's gaps, and now also say up to where a choice has settled a branch's rows without a key, on main or on the way there.
An entry outside those was applied, so its undoing is a later change and lands, whoever made it. The conflict stays if the source has left out any of main's writes, or if the target would end past the source's number of copies.

**Not built.** Looking for the child's removal among the versions, since the child may be reclaimed or on another row host. Recording a choice as a gap, which would bring the conflicts and refusals that gaps do.

**Test.** The script of this name in `test/bugs/merges`, `TestARefreshRemovesOnlyTheKeylessRowsThatMainTook`, and `TestRandomLedgers`, which excuses less.
`TestRefreshingATableWithoutAKey` expected the conflict for a row that main had taken and deleted. It now expects that to land, and the conflict for a row that was left out.

**Cost.** One optional field in a receipt. A refresh that meets such a row reads the table on both sides. One choice keeps the conflict for all the rows that its source had written to that table by then.

**Tried afterwards.** Twenty-five histories ran on this code and on `49fb307`, with exclusions, `--since`, choices, reverts on the way, rewrites and a discarded source. No row was doubled. One was lost, which [main's trigger or rule had kept out](a-refresh-removes-a-keyless-row-that-mains-trigger-kept-out.md), and that is fixed. A second reader found the changed `TestRefreshingATableWithoutAKey` as strict as the old one, and `TestRandomLedgers` stricter.
