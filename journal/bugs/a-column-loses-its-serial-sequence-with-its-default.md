# A column loses its serial sequence with its default

**Showed.** After `DROP DEFAULT` on a serial column, `pg_get_serial_sequence` gave NULL in a fork. PostgreSQL names the sequence, which the column still owns.

**Found by.** The tester of clients and migrations, as a lead. Another tester confirmed it.

**Cause.** Not traced. A fork answers from facts about its own schema, not from `pg_depend`.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/sql/B-a-column-loses-its-serial-sequence-with-its-default`, marked as open. It passes on main.
