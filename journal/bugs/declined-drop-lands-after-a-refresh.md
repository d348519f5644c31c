# A change that was left out landed after a merge back

- **Seen.** `TestRandomSchemaHistories` found, at seed 4, a column that was offered again after it had been excluded. The same would land an excluded `DROP TABLE` after a refresh.
- **Cause.** After a merge back, the base is an instant of the target's, which lacks the change. The first form of gaps heeded only the source's.
- **Fix.** A change that is in the target's gaps is not offered. A table's rewrite is a piece too.
- **Test.** `TestAChangeThatIsLeftOutStaysOnItsSide`
- **Cost.** A source that undoes such a change and makes just the same one again does not land it.
- **What failed.** With only definitions as pieces, main's excluded conversion of a column reached the fork in a later refresh, and a fork's excluded one made each refresh a conflict.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
