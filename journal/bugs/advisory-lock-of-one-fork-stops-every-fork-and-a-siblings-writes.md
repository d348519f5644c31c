# A fork could take any advisory lock of the server

**Showed as:** one `pg_advisory_xact_lock` in a fork held up `tine fork`, a sibling's insert, `CREATE TABLE` on main and an application's own lock.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** a branch's key was XORed with a mask that the branch could compute, and so undo.

**Fix:** `tine_run.scatter` takes the key from SHA-256 of the cluster's secret, the branch and the user's key. A secret mask would not do: `pg_locks` would give it away.

**Test:** `test/bugs/guards/A-advisory-lock-of-one-fork-stops-every-fork-and-a-siblings-writes`.

**Cost:** one hash and one function call for each advisory call. Not measured.
