# A reset showed half done in a local mount

**How it showed.** While programs made files, a reader saw one file from after a reset and then another from before it. A reader of two open files could do so with no writer at all.

**Found by.** An independent review of the design (a model's). The open files were found during the fix.

**Cause.** A caller waited 200 ms for a directory's old names to be dropped, and then went on with them. The notice needed a lock that another such caller held. Open files passed no guard.

**Fix.** Old pages go first, and nothing new is shown until then. A caller who may be in a notice's way is refused as stale, and the kernel repeats its call. See [the decision](../one-instant-in-a-local-mount.md).

**Test.** `test/bugs/files/B-a-reset-shows-half-done-while-programs-make-files-in-a-local-mount`, `TestNoOpenFilesOfALocalMountShowPartOfAReset`, and `test/bugs/files/B-a-local-mount-shows-a-resets-extended-attribute-and-then-old-contents`, by which a second tester (a model) showed that extended attributes did not wait at first

**Cost.** During a move, every call that needs an answer about names or attributes waits until all old pages are gone.
