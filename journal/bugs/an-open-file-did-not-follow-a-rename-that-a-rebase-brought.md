# An open file did not follow a rename that a rebase brought

**How it showed.** Main renamed a file that a program in a branch had open. After a merge of main its writes went to the new name. After a rebase they failed with `ESTALE`.

**Found by.** A look for the cause of [a sync's mistake](a-sync-dropped-the-removal-of-a-file-that-a-move-had-renamed.md) elsewhere.

**Cause.** An open file is sought among its branch's writes. A rebased branch inherits main's rename.

**Fix.** A rebase writes each file again that the branch had at another path. The version keeps its identity, so no merge sees it.

A local mount is not fixed. It compares only the directories that it has listed, and each of its files needs a name in one of those. It would have to ask for every open file that has left its name, and list the way there, before the instant of the move. Nor is a second rebase that comes before the mount has looked: the case had two at first, and failed now and then. To carry those records through every rebase would make a branch grow for good, and to search the whole tree would hold up each mount in which main has replaced an open file.

**Test.** `test/bugs/files/D-an-open-file-takes-no-write-once-a-rebase-has-brought-mains-rename-of-it`. `D-in-a-local-mount-an-open-file-does-not-follow-a-rename-that-a-rebase-brings` and `D-an-open-file-does-not-follow-a-rename-through-two-rebases-at-once` are open.

**Cost.** One record for each renamed file.
