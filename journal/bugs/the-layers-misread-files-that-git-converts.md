# The layers misread files that git converts

**How it showed.** With `eol=crlf`, a fork's `git checkout` took an engineer's uncommitted edit out of main with no conflict, and a fork's undoing of its own edit was dropped.

**Found by.** An independent test of git under real use (a model's).

**Cause.** An edited file was compared with its blob byte for byte, so every line seemed changed.

**Fix.** If all three files have CRLF and the blob has none, they are compared with the blob's line ends. Any other conversion shows as a size in the index that is not the blob's. The source's edit on top of the target's uncommitted one is then a conflict.

**Test.** `test/bugs/merges/A-with-crlf-attributes-combine-loses-mains-edit-that-a-fork-discarded` and `test/bugs/merges/B-with-crlf-attributes-combine-drops-a-forks-undo`. `TestAResetUnderAFilterDoesNotDiscardTheTargetsWork`.

**Cost.** One more blob is read for each file that the layers look into.
