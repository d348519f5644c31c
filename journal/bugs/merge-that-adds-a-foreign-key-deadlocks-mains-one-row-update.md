# A merge that added a foreign key deadlocked main's updates

**How it showed.** A one-row `UPDATE` on main failed with `40P01` during the merge.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The rows landed first. The new key then asked for a lock on its parent, behind a writer who waited for one of those rows.

**Fix.** The parents of new keys, and the tables of a changed domain, are locked before any row lands. Existing sequences are altered before the rows too.

**Test.** `test/bugs/migrations/C-merge-that-adds-a-foreign-key-deadlocks-mains-one-row-update`.

**Cost.** Writers of those tables wait while the rows land, as well as while the key is checked.
