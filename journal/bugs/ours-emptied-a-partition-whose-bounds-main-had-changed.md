# Ours emptied a partition whose bounds main had changed

**How it showed.** A fork indexed a partition, and main attached it again with wider bounds. After ours for both conflicts the partition was empty, and the revert was refused.

**Found by.** The tester of [the fix for main's new bounds](a-merge-detached-a-partition-whose-bounds-main-had-changed.md).

**Cause.** Ours gave the partition its old bounds, so it was dropped and made anew. The fork had never attached it, and so had no copy of its rows to land.

**Fix.** That choice is refused (`refusesOldBounds` in `land/losses.go`).

**Test.** `test/bugs/merges/A-ours-empties-a-partition-whose-bounds-main-changed`.

**Cost.** Only theirs settles such a conflict. Make the change again on a fresh fork.

**Tried afterwards.** A tester ran nine histories of new bounds on both builds. The only difference was the refusal, where the earlier build lost a row.
