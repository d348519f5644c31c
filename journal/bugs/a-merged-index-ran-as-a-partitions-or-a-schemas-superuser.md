# A merged index ran as a partition's or a schema's superuser

**Showed.** A fork's index of its own function landed, and the function ran as a superuser, if one owned a partition or got the new objects of that schema.

**Found by.** An independent test (a model's).

**Cause.** The merge asked only about the table's own owner and the usual one.

**Fix.** It asks about each partition's owner, and each role that may get a new object or partition.

**Test.** `A-a-merged-index-runs-a-forks-function-as-a-partitions-superuser` and `A-a-new-tables-index-lands-a-forks-function-as-a-trusted-superusers`, in `test/bugs/rights`.

**Cost.** Such an index is refused also if the merge makes anything else for a superuser.
