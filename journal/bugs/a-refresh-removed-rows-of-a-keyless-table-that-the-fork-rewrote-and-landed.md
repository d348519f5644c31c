# A refresh removed rows of a keyless table that the fork had rewritten and landed

**Showed.** A fork added a column with a volatile default to a table without a key, landed, and took main. Each old row was a false conflict. If the fork had set the new column to null in one, the refresh deleted it and said nothing.

**Found by.** The tester of clients.

**Cause.** The table lands as a removal of main's rows and an addition of the fork's, in one ledger. The refresh brought both back, and cancelled only the additions. The fork's table began empty, so the removals were false there.

**Fix.** `findReplaced` in `land/ledgers.go` tells that the refresh spans such a landing. The first removal of each row that main had at the fork's cut is then left out.

**Test.** `test/bugs/merges/B-a-refresh-removes-rows-of-a-keyless-table-that-the-fork-rewrote-and-landed`. Tried too: `serial`, a stored column, equal rows, an earlier refresh, later writes on both sides, and a child of the fork.

**Cost.** That one refresh reads all of main's table.

**What failed.** Finding the landing's transaction was given up on reading, since reclaim may take the description that dates it. Copying the table instead would have refused a fork that had written since.

**Not covered.** By reading, the removals might still come by way of an older fork that has taken them from main. The one such history that was tried ended in a conflict, and lost nothing.

**Tried afterwards.** A tester checked 56 random histories against a model, with equal rows, nulls, rewrites, drops and merges among forks, and wrote 36 by hand, with reverts, choices, exclusions and truncation. No row was lost, doubled or brought back. The random ones checked only the merges that landed.
