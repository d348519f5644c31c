# A temporary table's index runs main's later function

**Showed.** A fork's temporary table had a unique index on a cast. Main replaced the cast's function, and the index took the same value twice. It refused it if the new function gave the same answer. A partition key ran the new function too, and found no partition for its row.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** [The check](a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md) runs when PostgreSQL prepares the expression, and it keeps an index's expression once prepared.

**Fix.** A session that has made such an index or key repeats its checks before each statement that writes the table, itself or by a function that it names. A check for each row was set aside: the index would no longer match `ON CONFLICT`.

**By `EXECUTE`.** A function that wrote the table so got past the checks. They are now all repeated before a statement that may call a function with `EXECUTE`. Once main has replaced the index's function, such a call is refused whatever it executes, until the index is dropped:
`test/bugs/guards/B-a-temporary-tables-index-runs-mains-later-function-under-execute`.

**Not covered.** Main's commit between the check and the end of the write; a write by `EXECUTE` in a `DO` block, from a trigger, or through a parent or partition; an index that a function made.

**Cost.** Two round trips for each such write.

**Test.** The script of this name in `test/bugs/guards`.

**Tried afterwards.** In a session with such an index, functions that read or write by `EXECUTE` answered as on main. A read did so too in a read-only transaction, and after the fork itself had replaced the index's function. Main's replacing it was not tried again.

**Open cases.** `test/bugs/guards/D-a-write-by-execute-is-refused-once-main-replaces-a-temporary-indexs-function` and `test/bugs/sql/D-a-fork-cannot-index-a-temporary-table-by-a-plpgsql-function`.
