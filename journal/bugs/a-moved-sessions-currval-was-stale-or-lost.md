# A moved session's currval was stale or lost

**Showed.** After a checkpoint `lastval` missed a `setval`, and `currval` outlasted `DISCARD SEQUENCES`. `RESET ALL`, a rename or a drain lost it, and a default from an earlier release never had it.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The fallback was a setting, with a number for `lastval`, and keyed by both OID and name. Older definitions are bound to PostgreSQL's own functions.

**Fix.** `lastval` asks the sequences that may have been last, and refuses if they differ. Keys are OIDs, which a load maps. The door replaces the two statements. An older definition keeps a session that has drawn where it is. Two stale values remain, where PostgreSQL gives an error: see `test/bugs/*/B-a-moved-sessions-lastval-outlasts-what-should-forget-it`.

**Test.** `test/bugs/*/B-after-a-checkpoint-lastval-*`, `test/bugs/*/D-*currval*`, and `TestASessionMovesOnlyIfItsStateIsExact`.

**Cost.** A session that has drawn scans its database's definitions when it leaves.

**Considered since.** A draw from a sequence of Tine's at each move would end both: the server's own `lastval` and `currval` would then tell whether the session has drawn or discarded since, whatever was rolled back.
But that sequence would show in `pg_class`, and break each script that resets all the sequences that it finds there. An event trigger sees a `DROP`, but not the rollback of a `CREATE`.
