# FETCH was described by an earlier cursor of the same name

**Showed.** In a fork, asyncpg sent `FETCH ALL FROM c` and was told the columns of an earlier cursor `c`, even a sibling's. It decoded the rows by those, with no error.

**Found by.** The tester of clients.

**Cause.** A connection shares a branch's prepared statements by their text, which names the schema. But a `FETCH` or `EXECUTE` takes its columns from the session.

**Fix.** Those two are prepared afresh, as on main. As in PostgreSQL, a named one may later return other columns.

**Test.** `TestProtocol`, and the script of this name in `test/bugs/sql`.

**Cost.** The server parses each such statement.

**Tried afterwards.** asyncpg got PostgreSQL's answers when a cursor or a prepared statement was made again with other columns, on main and in a fork.
