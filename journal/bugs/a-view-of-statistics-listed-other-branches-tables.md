# A view of statistics listed other branches' tables

**Showed.** `pg_stat_xact_user_tables` in a fork had a sibling's temporary tables, Tine's own, and main's later ones.

**Found by.** An independent test (a model's).

**Cause.** The views to be read over a branch's catalogs were found by a pattern that missed `pg_stat_xact_all_tables`.

**Fix.** The pattern has it.

**Test.** `test/bugs/*/B-a-fork-lists-a-siblings-temporary-tables-and-mains-later-ones`.

**Cost.** None.
