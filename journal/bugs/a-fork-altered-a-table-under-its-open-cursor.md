# A fork altered a table under its open cursor

**Showed.** `ALTER`, `TRUNCATE` and `DROP` passed where PostgreSQL gives `55006`.

**Found by.** An independent test of the doors (a model's).

**Cause.** A fork's DDL never touches the table that the cursor reads.

**Fix.** The change looks for the table's views in `pg_cursors`. A cursor that reads it only through a user's view is not noticed.

**Test.** `sql/B-a-fork-alters-a-table-under-its-sessions-open-cursor`, `beside_a_session.sql`.

**Cost.** None.
