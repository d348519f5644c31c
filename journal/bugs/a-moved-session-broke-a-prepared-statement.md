# A session that moved broke a prepared statement for good

**Showed.** A statement failed ever after if its table was away at a checkpoint, or if it took an enum and its host was drained.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** What could not be prepared at the return was replaced by a statement that fails. Parameters kept the old server's OIDs.

**Fix.** The session leaves only if each statement can be prepared again. Parameters' types are looked up by name. If another session drops or locks the table while this one is away, the statement still asks to be prepared again.

**Test.** `test/bugs/*/D-a-checkpoint-breaks-a-prepared-statement-whose-table-is-away-just-then`, `test/bugs/*/D-after-a-drain-a-real-databases-statement-that-takes-an-enum-fails-for-good`, and `TestASessionMovesOnlyIfItsStateIsExact`.

**Cost.** Each statement that returns no rows is parsed once more when its session leaves. One that is stale makes forks take a dump.
