# An identity that had been a serial drew from the old sequence in a fork

**How it showed.** Main turned a serial key into an identity. A fork drew 2 where main drew 5001, and could not insert at all once main had dropped the old sequence. The same change inside a fork broke its catalogs and its merge.

**Found by.** The tester of the clients and connectors.

**Cause.** A description took the sequence from `pg_get_serial_sequence`, which returns the first that the column owns.

**Fix.** An identity's sequence is the one that depends on it internally. An upgrade describes such tables afresh.

**Test.** `test/bugs/migrations/B-identity-that-was-serial-draws-from-the-old-sequence-in-a-fork`; `test/bugs/migrations/D-serial-made-identity-breaks-a-forks-catalogs-and-ddl`

**Cost.** Forks from before the upgrade keep the wrong description.

**Tried afterwards.** It held on a row host, in an export, for a partitioned table, and through a restart of the identity, a rename, a drop and the way back to a serial. While a column owns both sequences, `pg_get_serial_sequence` gave the identity's in a fork and the old one on main.
