# --since skipped passed-over work that the source had taken

**Showed.** A fork inherited an owed gap, and filled it by a merge. Its merge with `--since` its parent landed without those rows.

**Found by.** The tester of the fixes to `--since`, with random histories. It came with [the fix that lets such a gap be filled](what-since-passed-over-cannot-land-later.md).

**Cause.** The merge skips all that lies in the parent's receipts, gaps included.

**Fix.** It is a conflict until the target has that work too (`filledSince` in `manifest/owed.go`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict.

**Tried afterwards.** It held in the [same random histories](since-loses-an-ancestors-work-that-a-third-branch-has-copied.md). No scripted history aimed at it.
