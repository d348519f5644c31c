# A function passed over the session's temporary table, and wrote the real one

**Showed.** A session made a temporary table `orders`, and called a function with `DELETE FROM orders`. Main emptied the temporary table. A fork emptied the real one.

**Found by.** The tester of clients.

**Cause.** Copies of functions are shared by sessions, and were translated as if none had temporary tables.

**Fix.** As for [a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md): the temporary relations that hide others are part of the name of each copy and writer. A path that puts `pg_temp` last then counts as its own.

**Test.** `test/sql/testdata/scripts/function_paths.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** Such a session has generated objects of its own, which it shares with those that hide the same names.

**Not covered.** The functions of a temporary view or trigger keep to the temporary tables that there were when it was made.

**Tried afterwards.** A tester found that a function which drops the temporary table and then reads the real one now fails with `42P01`. Its names are settled when its statement begins. The fix stays, since it ended a write to the wrong table. `test/bugs/sql/D-a-function-that-drops-a-temporary-table-cannot-read-the-one-that-it-hid` is open.

**Tried again.** Views' helpers, their own helpers and deferrable triggers found the temporary table as in PostgreSQL. [A helper that builds its query](a-views-helper-that-builds-its-query-reads-the-wrong-table.md) did not, and [a temporary view](a-temporary-view-fails-once-a-table-that-hid-another-is-dropped.md) now fails once the table is dropped. Both are open.
