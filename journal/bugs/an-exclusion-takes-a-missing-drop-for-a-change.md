# An exclusion took a missing drop for a change

- **Seen.** `TestRandomSchemaHistories` found it at seed 2. A branch dropped a column, and then took, without that table, a branch that had left the drop out. Its drop no longer reached a third. No release had this.
- **Cause.** The second exclusion recorded the other branch's column as an addition that was left out, so the drop read as that gap.
- **Fix.** An exclusion records no piece that is only the opposite of one in the source's own gaps.
- **Test.** `TestRandomSchemaHistories`, seed 2
- **Cost.** None.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
