# A drop was missed if main had renamed the fork's partition and changed its shape

**Showed.** A fork made a partition and landed. Main renamed it, and changed its bounds or half its columns. The fork's drop of it then landed as no change.

**Cause.** Nothing recorded the OID that the partition got on main, so the merge [guessed by its looks](a-drop-is-missed-if-main-detached-and-renamed-the-forks-partition.md).

**Fix.** A merge records that OID in the origin of the partition's table, where it outlasts a detach and a drop. The guess is gone, and with it the needless conflict when both sides dropped such a partition.
A partition that landed under an earlier release has no record. If main no longer has its name, and has any table that the source does not know, its drop is a conflict that theirs settles.

**Test.** The script of this name in `test/bugs/merges`.
