# Git gc conflicted with a local clone

**How it showed.** Main had a repository and a hard-linked clone. A fork committed and ran `git gc`, and its merge had a conflict for each of the clone's objects.

**Found by.** An independent test (a model's).

**Cause.** The target keeps loose objects that the source has only packed. Those still listed the clone's names, whose entries landed without them.

**Fix.** An object that stays becomes a file of its own, where the source has parted it from its other names.

**Cost.** None.

**Test.** `test/bugs/merges/D-a-fork-that-runs-git-gc-conflicts-*`; `TestObjectsPartFromALocalClones`.
