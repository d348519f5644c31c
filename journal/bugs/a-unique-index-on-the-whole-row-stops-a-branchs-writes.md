# A unique index on the whole row stops a branch's writes (open)

**How it showed.** Under `CREATE UNIQUE INDEX ON t ((t.*))`, an insert fails with "missing FROM-clause entry".

**Found by.** The tester of the fix to indexes on functions.

**Cause.** Not traced. The queries for collisions probably do not give the rows their table's name.

**Fix.** None.

**Test.** `test/bugs/merges/D-a-unique-index-on-the-whole-row-stops-a-branchs-writes`, marked as open.

**Cost.** None.
