# A temporary table's index runs main's later function (open)

**Showed.** A fork's temporary table had a unique index on a cast. Main replaced the cast's function, and the index took the same value twice. It refused it if the new function gave the same answer. A partition key ran the new function too, and found no partition for its row.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** [The check](a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md) runs when PostgreSQL prepares the expression, and it keeps an index's expression once prepared.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/guards`, marked as open.
