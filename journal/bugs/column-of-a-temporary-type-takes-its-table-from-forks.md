# A column of a temporary type took its table from forks

**Showed.** A permanent table on main got a column of a type in `pg_temp`. Once that type had gone, forks' reads of the table failed with `42P01`, and the audit failed on it in every round.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** PostgreSQL removes a session's temporary objects with a cascade that fires no event trigger. It takes Tine's view and the side tables' columns too.

**Fix.** Main refuses, with `0A000`, a permanent column or type that depends on a temporary type or collation, and a generated column that calls a temporary function. PostgreSQL would drop it with the session, so nothing lasting is lost.

**Test.** `test/bugs/main/D-column-of-a-temporary-type-takes-its-table-from-forks`, and `TestMainRefusesAColumnThatWouldVanishWithASession`.

**Cost.** That refusal.

**Tried afterwards.** Permanent tables made `LIKE` and `AS` a temporary one, and other DDL in a session with temporary tables and views, are still taken. The changed case still fails on the build before.
