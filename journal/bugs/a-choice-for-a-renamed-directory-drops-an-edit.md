# A choice for a renamed directory dropped an edit in it

**How it showed.** Main renamed `d` and edited a file in it, and a fork removed `d`. The merge reported one conflict, at `d`. Ours then removed the edited file, which no conflict had named. Without the rename, that edit is a conflict of its own.

**Found by.** A model, while tracing a violation that `make promises` had reported.

**Cause.** Every file that had moved with a directory was folded into the directory's conflict, whether or not it had changed.

**Fix.** Only files that are as the base has them are folded in. One that either side has edited is its own conflict, for two renames as for a rename against a removal.

**Test.** `TestAChoiceForARenamedDirectoryDropsNoEditUnasked` in `test/combine`. All four of its histories failed before.

**Cost.** One more conflict for each such file. Contents are compared only where their extents differ.
