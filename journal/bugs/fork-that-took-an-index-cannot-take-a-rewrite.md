# A fork that took an index cannot take a rewrite

**How it showed.** A fork that had written nothing took a replaced index from main. Its next refresh, after main had converted a column, was a conflict over the table.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The fork listed that index last and main first. The two definitions were compared as text, so the fork seemed to have altered the table.

**Fix.** `ddl.Altered` ignores the order of indexes, constraints, triggers and partitions.

**Test.** `TestAForkThatTookAnIndexTakesARewrite`.

**Cost.** None.
