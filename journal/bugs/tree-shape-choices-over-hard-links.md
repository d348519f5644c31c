# A choice over a directory deleted a file outside it

- **Seen.** A fork removed a directory, in which main made a file with a second name elsewhere. Taking ours, twice, deleted both names. No release had this.
- **Cause.** The first choice removed one name and left the other listing it. The second then made the other as the source had it, which was absent.
- **Fix.** Removing one of the target's names takes it from the lists of the rest.
- **Test.** `test/bugs/merges/A-tree-shape-choices-over-hard-links`
- **Cost.** None.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
