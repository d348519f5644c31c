# A cast that a fork lacks broke its dump

**Showed.** `pg_dump` in a fork said "could not find function definition for function with OID", once main had dropped a range type under any fork.

**Found by.** Two tests that happened to run in a new order on one cluster.

**Cause.** A branch read `pg_cast` straight from main. That also has the cast from Tine's copy of a range to its multirange, and every cast that is newer than the branch. Their functions and types are rightly hidden.

**Fix.** A branch sees a cast or a transform only if it has the types and functions that it names.

**Test.** `sql/C-a-cast-that-a-fork-lacks-breaks-its-dump`.
