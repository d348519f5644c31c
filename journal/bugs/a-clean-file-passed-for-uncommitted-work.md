# A clean file passed for uncommitted work

**How it showed.** A winner removed a file that `git status` called clean on main, and its merge conflicted. The repository had `core.fileMode=false`, or converted line ends, and the index's stat data was stale.

**Found by.** An independent test (a model's).

**Cause.** The guard hashed the file as it lay, and so saw a change of mode or of every line's end.

**Fix.** It ignores the mode if the repository's config says so. It ignores line ends if that config converts them, or the index has the converted size.

**Cost.** The config is read if a file differs from what is staged.

**Test.** `test/bugs/merges/D-a-winner-cannot-remove-a-clean-file-*`
