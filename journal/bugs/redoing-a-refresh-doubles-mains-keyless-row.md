# Redoing a refresh doubled main's keyless row

**Showed.** A fork reverted a refresh, landed without the table, and reverted the revert. Its next merge gave main its own row a second time.

**Found by.** The tester of the fixes to merges, by reducing a random history.

**Cause.** The revert is a removal in the fork's ledger, and the redo an addition. Main declined the first and took the second. Only the source's gaps were searched for an opposite entry.

**Fix.** The target's are too, and such a row is a conflict. Theirs leaves the target as it is.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A merge into a table without a key, of which something was left out, reads the source's entries once more.

**Tried afterwards.** It held in ten histories of a table without a key, with exclusions, choices, reverts, redone merges and `--since`. The new conflict came in one, where the opposite change had been left out. The others went as on an earlier build.
