# A fork's advisory locks filled the server's lock table

**Showed as:** with PostgreSQL's default table, nine sessions of one fork made main's insert fail with "out of shared memory".

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the only limit was 3,000 for each session.

**Fix:** once advisory locks take half of the table, a branch's session may hold only `max_locks_per_transaction`, and from three quarters it may take none. Locks are counted on one call in 64, and on every call once a count has passed a limit, so that retrying gains nothing.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** a read-only transaction cannot set that flag, so it counts on each call. The limit is for all branches together: one can still use up its siblings' part.

**Tried afterwards.** A migration tool's try, unlock and unlock of a lock not held, both forms of key, and 2,500 locks in one transaction. None was refused.
