# `pg_locks` showed other keys for advisory locks

**Showed as:** whoever asked a fork's `pg_locks` whether a key was held heard no.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the server holds a hash of the key, a session sees only its own backend's locks, and a resting session's are with the keeper.

**Fix:** a query of `pg_locks` that names `classid` or `objid` is refused with `0A000`. The hash cannot be reversed, by design.

**Test:** the script of this name in `test/bugs/migrations`.

**Cost:** tools that read those columns fail in a fork, where they were misled.

**Tried afterwards.** A view of `objid` is refused too, which `corners.sql` had expected to be read, with no lock held. It now expects the refusal, and reads a view of `mode`. `SELECT *` still gives the server's keys.
