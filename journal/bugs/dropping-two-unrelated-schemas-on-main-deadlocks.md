# Dropping two unrelated schemas on main deadlocked

**Showed.** Two sessions each dropped a schema of their own, and one failed with `40P01`. So did a migration of two tables beside one such `DROP`.

**Found by.** The tester of the clients and connectors.

**Cause.** The rehearsal of a statement that names no table deletes the `pg_depend` rows of all Tine's views and holds. It waited for one while it had others, which the holder then wanted.

**Fix.** `tine.loosen` takes all the rows or none, and waits for a busy one with none. An advisory lock among rehearsals was considered, but real DDL deletes the same rows.
Skipping busy rows would let a rehearsal trip over Tine's views if their holder rolled back.

**Test.** `test/bugs/main/C-dropping-two-unrelated-schemas-on-main-deadlocks`, which is a race, and `C-dropping-a-schema-deadlocks-with-a-migration-of-other-tables`, which is none.

**Not covered.** An `ALTER` of a type still waits for an open transaction that has altered another table. So two transactions that each alter a table and then run one can deadlock.

**Tried afterwards.** Three sessions dropped schemas beside four that migrated, with no deadlock. But the drops [starved](dropping-a-schema-waits-for-as-long-as-other-migrations-overlap.md), which is mended. At `REPEATABLE READ` they failed with `40001`, as they did before.

**Open again.** The race then met `40P01` once more, in a full run of the tests on `2611179`, which has that mend. The other party was not recorded.

**Second cause.** With four sessions, 3 of 49 drops failed, each with the same report. One had the lock on eras, and waited for a row of `pg_depend`. The other, whose rehearsal had held that row and was over, waited for the lock.
The first fix took the rows in a block of their own, so as to give them back. When that subtransaction ends well, PostgreSQL has whoever wants such a row wait for the top transaction, and the rehearsal's rollback does not wake it.

**Second fix.** The rehearsal's own subtransaction takes the rows. If one is busy, `tine.rehearse_ddl` rolls back and begins again. None of 332 drops then failed. The original case has lost its mark.

**Second test.** `C-dropping-a-schema-deadlocks-with-a-migration-that-has-changed-a-type`, which is no race.
