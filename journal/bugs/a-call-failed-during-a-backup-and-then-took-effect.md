# A call failed during a backup, and then took effect

**Showed.** `DROP DATABASE` failed with `57P03` after 10 s of a backup, and the database went at the thaw. `tine fork` and `tine token create` did the like after a minute.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The frozen leader kept each command, while its sender's timers ran on and gave it up.

**Fix.** Beacons tell of a freeze. A forwarded command does not expire during one, nor does a call that commits. If a database's outcome is unknown for another reason, the code is `08007`.

**Test.** `test/bugs/operating/D-a-drop-database-that-fails-during-a-backup-takes-effect-afterwards`, `test/bugs/operating/D-calls-that-wait-for-a-long-backup-fail-and-then-take-effect`.

**Cost.** A few more allocations for each call to a shard's leader. A write keeps its place in a door for as long as the backup takes.
