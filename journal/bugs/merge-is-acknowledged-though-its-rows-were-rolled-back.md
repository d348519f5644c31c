# A merge was acknowledged though its rows had been rolled back

**How it showed.** After `ROLLBACK PREPARED` by hand, the merge exited 0 with its objects and without its rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `COMMIT PREPARED` of a missing transaction counted as a repeat.

**Fix.** After that commit, and before files and objects are shown, the transaction's status is read. If it was aborted, the manifest withdraws the merge: its receipts and its kept cut go, it is unstaged, and the request is tried again.

**Test.** `test/bugs/core/A-merge-is-acknowledged-though-its-rows-were-rolled-back`; `test/bugs/core/A-merge-whose-rows-are-rolled-back-after-its-verdict-lands-in-part`

**Cost.** One query while the target is closed, and a new command of the manifest. Merges that 0.4.0 landed in part are not found.

**What failed.** My first version passed the first script and not the second. A coordinator that was held up after the verdict reported that verdict, though another node had withdrawn the merge meanwhile. It now asks for the outcome of the request, and so does a repeated call.

**Tried afterwards.** Rolled back after the verdict: a revert, a second merge of one fork with `--keep 0`, and on a row host a merge with a migration, its revert and a refresh. Each was withdrawn, and then landed whole.
