# A join took a row that was left out for the target's

**How it showed.** A prepared branch put a test user under Ann's key, and a winner's edit of that user landed on Ann. After an exclusion, an edit of Ann landed on Bob, who had taken her key on main.

**Found by.** An independent test (a model's).

**Cause.** A join read only the marks of the writes that it brought. Those that `--since` or a receipt had settled hid theirs, and a first insertion has none.

**Fix.** If the source built on writes that the target lacks, the two rows' births must agree.

**Cost.** No query. A row whose birth has been lost may be a conflict there, where it was joined.

**Test.** `A-a-winners-edit-of-a-prepared-row-lands-on-another-row-of-mains`, `B-combine-joins-two-rows-once-an-exclusion-has-passed-over-the-new-one`, `TestWhatIsLeftOutIsADifferenceBetweenTheSides`.
