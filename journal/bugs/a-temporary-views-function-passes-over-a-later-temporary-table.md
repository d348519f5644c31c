# A temporary view's function passes over a later temporary table (open)

**Showed.** A temporary view called a function that counts `orders`, and the session then made a temporary `orders`. In a fork the view counted the real table, and on main the temporary one. A permanent view was right.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The view's functions keep to [the temporary tables](a-function-passes-over-the-sessions-temporary-table-and-writes-the-real-one.md) that there were when it was made.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
