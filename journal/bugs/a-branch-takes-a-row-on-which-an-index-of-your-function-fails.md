# A branch took a row on which an index of the user's function fails

**Showed.** Main had an index on `share(a)`, which fails on 0, and a branch inserted such a row. So it did with an index of a plain column `WHERE 10 / a > 1`, and merges between branches landed those rows too.

**Found by.** Whoever fixed [the same for built-in expressions](a-merge-into-a-branch-lands-a-row-on-which-its-index-fails.md), and its tester.

**Cause.** Writes passed over any index that calls what is not built in, because a branch cannot run every such function and must still write. `Index.Computable` ignored a condition if all the keys were columns.

**Fix.** A write now tries such an index (`Trials` in `views/table.go`). An error of class 22, 23 or P0 refuses the row. Any other, or a refusal to translate the call, is passed over as before. A partial index's condition is computed by writes, `CREATE INDEX` and merges, unless it only compares columns and constants.

**Test.** The script of this name, and `B-a-branch-takes-a-row-on-which-a-partial-indexs-condition-fails`, in `test/bugs/merges`.

**Cost.** Each written row runs those functions, as on main, in a subtransaction. A table with an index of the user's function takes no direct writes. `CREATE INDEX` with such a condition reads the table. None of this was timed.

**Tried afterwards.** Inserts, updates, upserts, renames and refreshes of a table with fifteen indexes gave the same results as before. They called `unaccent` through SQL and C, `EXECUTE`, a definer, a function of the whole row, `hstore`, `citext` and `ll_to_earth`.

**Not covered.** [Merges between branches](a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md).
A function that raises a code of another class is not noticed either.

**Tried afterwards.** About 60 statements were compared with main, on PostgreSQL 18 and 15 and on a row host: extensions' functions, partitions, partial indexes, `COPY`, `MERGE` and renames. Three things that worked now fail with an error. An upsert that finds its row fails if an index would fail on the row that it proposed, as it already did for built-in expressions. An update of a column in no index fails if the function now fails on the old row. A branch cannot make a partial index whose function uses `EXECUTE`. The rest held.
