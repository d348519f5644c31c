# Dropping a schema waited for as long as other migrations overlapped

**Showed.** Four sessions of main each altered a table of their own, in transactions of 50 ms. An unrelated `DROP SCHEMA` waited the whole 10 s until they stopped. None had taken over 0.4 s before.

**Found by.** The tester of [the fix that caused it](dropping-two-unrelated-schemas-on-main-deadlocks.md). No release has it.

**Cause.** After each wait `tine.loosen` listed its rows of `pg_depend` anew, and needed all of them free at once. A migration replaces its table's rows, and the next one holds those.

**Fix.** It still takes every row that is free, but waits only for those of its first list. The single `DELETE` that came before the loop did not wait for later rows either.

**Test.** The script of this name in `test/bugs/main`.

**Cost.** None known. A migration that rolls back leaves the old rows, so a stream of overlapping ones that all roll back [could still keep it waiting](dropping-a-schema-waits-for-as-long-as-migrations-roll-back.md).
