# A renamed open file showed no links

**How it showed.** Now and then, a file that was open in one mount and renamed in another had a link count of 0 under its new name.

**Found by.** A run of the whole suite.

**Cause.** A look at the old name, made in the background, was answered after a lookup had found the file under the new one. The answer took that name from it, so the lookup made a second node, which then lost the name to the first.

**Fix.** An answer takes away only the name that it is about.

**Test.** `TestOpenFilesFollowAnotherMountsChanges`, run 28 at a time. It failed 7 of 1,260 runs before, and none of 1,260 after.

**Cost.** None.
