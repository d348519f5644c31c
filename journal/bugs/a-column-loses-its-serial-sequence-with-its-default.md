# A column lost its serial sequence with its default

**How it showed.** After `DROP DEFAULT` on a serial column, `pg_get_serial_sequence` gave NULL in a fork. PostgreSQL names the sequence, which the column still owns.

**Found by.** The tester of the clients and connectors, as a lead. Another tester confirmed it.

**Cause.** A fork's copy of the catalogs noted the answer only for columns with a default or an identity.

**Fix.** It notes it for each column on which a relation depends.

**Test.** `test/bugs/sql/B-a-column-loses-its-serial-sequence-with-its-default`

**Cost.** None.

**Tried afterwards.** It held. A fork answered as main did for serial, identity, indexed and plain columns, partitions, and after `OWNED BY` a column or none.
