# Schema merges of unrelated tables deadlock

**How it showed.** Four migrations, each in a schema of its own, were merged at once. For over a minute hardly any landed, and PostgreSQL logged a deadlock every second.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A merge locks the tables that it alters. If it brings code, it then takes the lock of `tine.withhold`, and `tine.hand_over` grants on every table, which
on PostgreSQL 18 waits for another merge's table lock. That merge waits for the first lock. The victim starts again, and the circle closes anew. No release had `tine.withhold`.

**Fix.** Merges that alter main take turns, by an advisory lock from the start of their transaction. Of two at once, one mostly had to start again anyway.

**Test.** `test/bugs/migrations/C-schema-merges-of-unrelated-tables-deadlock`, which counted 24 such waits in deadlocks before.

**Cost.** A schema merge waits for a slow one of other tables. Merges of rows alone do not.
