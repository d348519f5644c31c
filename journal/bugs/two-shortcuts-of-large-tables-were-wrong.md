# Two shortcuts of large tables were wrong

**Showed.** A scan with a subquery `WHERE false` failed with `22P02`. `TRUNCATE` emptied a table to which an extension's table refers.

**Found by.** The comparisons with PostgreSQL, at the lowest thresholds.

**Cause.** The first had no context for its locks. The second skipped the refusal that each row's removal makes.

**Fix.** The scan asks for the context, and such a table takes no shortcut.

**Test.** The jobs `low test/sql`: `unread_locks.sql` and `opaque.sql`.

**Cost.** None.
