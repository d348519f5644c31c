# A diff listed every row once the key was dropped

**How it showed.** A fork dropped a primary key and changed one row of 100. Its diff listed all of them, as deleted and as added.

**Found by.** An independent test (a model's).

**Cause.** One side's rows were paired by their key, and the other's by all their columns.

**Fix.** Unless both have the same key, both go by all their columns.

**Cost.** None.

**Test.** `B-a-diff-lists-unchanged-rows-once-a-fork-has-dropped-the-key`.
