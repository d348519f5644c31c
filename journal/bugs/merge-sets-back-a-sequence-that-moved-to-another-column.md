# A merge set back a sequence that moved to another column

**How it showed.** After the usual int-to-bigint migration, main's sequence began again at 1.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL drops a sequence with the column that owns it, and the merge dropped the old column before it changed the owner.

**Fix.** `ddl.Loosen` takes such a sequence from its owner before anything is dropped, and `Build` gives it the new one.

**Test.** `test/bugs/migrations/A-merge-sets-back-a-sequence-that-moved-to-another-column`.

**Cost.** None.

**Tried afterwards.** The migrations of Django's contrib apps and a nine-step one of ActiveRecord's went through a merge, its revert and the revert of that. Each time `pg_dump` of those tables, positions aside, matched plain PostgreSQL's. After wider serial and identity keys the next key matched too.
