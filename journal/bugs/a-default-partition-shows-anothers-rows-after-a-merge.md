# A default partition showed another's rows after a merge

**Showed.** A fork added a default partition, and main another with a row. After a rebase the default one showed that row, so emptying it deleted main's.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** A partition that only one side had kept the condition which that side had worked out for it.

**Fix.** It is narrowed by the other side's new partitions. If that side has dropped one, it is a conflict.

**Test.** `A-after-a-rebase-emptying-a-default-partition-deletes-another-partitions-rows`.

**Cost.** None. A branch that an earlier release merged in that way keeps the wrong condition.
