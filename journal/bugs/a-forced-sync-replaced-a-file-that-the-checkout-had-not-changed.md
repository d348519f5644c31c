# A forced sync replaced a file that the checkout had not changed

**How it showed.** `tine sync --overwrite` removed another client's new file, or put an old one back over that client's edit. A plain sync was refused for the same path.

**Found by.** The promise check, twice in run 79. Its record was lost, so the cause was found by reading, and a case then gave both of the check's symptoms.

**Cause.** After a refused commit, a sync doubts every path that its steps touch. Those include paths that a rename only passes through: a file of a renamed directory that is then removed, or moved back.
The rule that gives way to another client asked that the file had been touched here. These had not, so they counted as conflicts, which `--overwrite` settles for the checkout.

**Fix.** A sync gives way wherever the contents are as they were. If its steps still pass through such a path, it moves entries and not directories.

**Tests.** `test/bugs/files/A-a-forced-sync-replaces-anothers-file-at-a-path-that-the-checkout-has-not-changed`

**Cost.** One more refused commit, and such a directory's rename merges as a removal and a new directory.
