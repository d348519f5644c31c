# Reverting a child's merge removed main's work that the child had moved

**Showed.** A child took main's new file, renamed it and landed. Its parent took the child, reverted that and landed, which removed the file from main with no conflict.
So it went with a row without a key that the child updated. If the child changed a row's key, only the old key was a conflict, and theirs there lost the row.

**Found by.** The tester of the fixes to reverts. `49fb307` does not have it, and no release did.

**Cause.** [An earlier fix](revert-of-a-childs-merge-conflicts-if-it-carried-other-work.md) left a gap in the child at only the keys that other branches had written. Their work had moved to a key that they never wrote.

**Fix.** The gap is whole again for a table without a key, for one in which the merge changed a key or removed another branch's row,
and for the files, or the objects, if the merge wrote over any that another branch had written.

**Not built.** Following each move. A file's version does not say where its contents came from.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** In those cases the child's own changes conflict too, as they did before that fix, and ours lands them. The revert lists the names that the other branches wrote meanwhile, within the same 5 s.

**Tried afterwards.** Five scripted histories (two moves, a grandchild, a sibling's work, redos), on rows with and without a key and on objects, all ended in the conflict. 59 random webs of files with 953 reverts held.
