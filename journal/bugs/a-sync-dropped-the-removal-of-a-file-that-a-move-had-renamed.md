# A sync dropped the removal of a link, or of a file that a rebase had renamed

**How it showed.** A checkout removed a file that the branch had under a new name by then. The sync succeeded, and the file stayed. It was refused, on the other hand, if both sides had made one rename and the checkout had made it by a copy.

**Found by.** Reading, for the rebase. An independent test of the newest changes (a model's), for the others.

**Cause.** Where both sides had emptied a path, the sync asked for the file as a mount asks for an open one. That looks only among the branch's own writes, and only for regular files. A rebase writes nothing for main's rename.

**Fix.** The sync lists the branch under the checkout's root, and looks for the inode number. A name that the directory has alike is no disagreement. A file that has left that root is still found only if the branch itself moved it.

**Test.** `test/bugs/assorted/A-a-sync-drops-the-removal-of-a-file-that-a-rebase-has-renamed`, `A-a-sync-drops-the-removal-of-a-link-that-another-has-renamed` and `D-a-sync-is-refused-if-both-sides-made-one-rename-and-the-checkout-by-a-copy`.

**Cost.** One listing for each directory, in a sync whose removal another has made too. Not timed.

**Afterwards.** An independent test of this fix (a model's) found three faults in it. A listing is no instant, so it missed a file that moved meanwhile: the sync now asks in the old way too, and last. It began again whenever a directory vanished, which a busy branch made fail. And another hard link's new name passed for a rename: names are now counted. The cases are `A-a-sync-drops-the-removal-of-a-file-that-moves-during-its-search`, `D-a-sync-fails-while-others-make-and-remove-directories` and `D-a-sync-is-refused-for-a-removal-that-both-made-if-another-hard-link-has-moved`.

A second such test found that counting missed a rename if another link had gone, and that no linked file was sought outside the root. Nothing tells which link became a new name. So that is a conflict, unless a link that has gone has the same last part. The cases are `A-a-sync-drops-the-removal-of-a-renamed-file-whose-other-link-was-replaced` and `A-a-sync-drops-the-removal-of-a-linked-file-that-was-moved-out-of-its-path`.
