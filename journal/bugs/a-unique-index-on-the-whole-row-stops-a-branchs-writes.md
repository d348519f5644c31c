# A unique index on the whole row stops a branch's writes (open)

**How it showed.** Under `CREATE UNIQUE INDEX ON t ((t.*))`, an insert fails with "missing FROM-clause entry".

**Found by.** The tester of the fix to indexes on functions.

**Cause.** `Search` in `views/unique.go` does not give the rows their table's name, and it spreads the new row into a subquery, which loses its type. A function of the whole row, as a key or a condition, meets the same.

**Fix.** None. Naming both sides after the table mended only a condition. A key of `t.*` still expanded to its columns, there and in `CREATE UNIQUE INDEX`, and an overloaded `f(t.*)` was ambiguous on a `record`. Every unique index uses that query, so the attempt was dropped.

**Test.** `test/bugs/merges/D-a-unique-index-on-the-whole-row-stops-a-branchs-writes`, marked as open.

**Cost.** None.
