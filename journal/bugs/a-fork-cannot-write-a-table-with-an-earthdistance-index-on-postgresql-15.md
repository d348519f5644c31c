# A fork cannot write a table with an earthdistance index on PostgreSQL 15

**Showed.** With earthdistance 1.1 and an index on `ll_to_earth(lat, lon)`, a fork's first insert failed with `type "earth" does not exist`. Main's worked, and so did a fork's on PostgreSQL 18, which has 1.2.

**Found by.** The tester of the fixes to rights. It is older than those.

**Cause.** That version's function has a body of text with unqualified names. PostgreSQL inlines it when a connection first plans a query of the table, and Tine's functions read the table with `search_path` set to `pg_catalog`.
A plain `SELECT` under that path fails in the same way without a fork, and works once the connection has read the table under the usual path.
The first guess, that the index's mirror was at fault, was wrong: an index on an expression has none.

**Open.** No fix was tried. Tine's functions cannot take a path that users can write to, since they run with more rights.
`ALTER FUNCTION ll_to_earth SET search_path = public`, on main, makes the insert and its merge work.

**Test.** The script of this name in `test/bugs/guards`, marked as open.
