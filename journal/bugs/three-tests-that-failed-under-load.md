# Three tests that failed under load

| Test | Cause | Fix |
|---|---|---|
| The upgrade of a row host from 0.2.0 | That release kills PostgreSQL five seconds into its shutdown. Its checkpointer runs on with the shared memory, and `tine dev` used up four attempts to start in under a second. | A start waits while a dead server's memory is attached. More attempts would have slowed the report of every real failure. `TestStartsOnceAKilledServersCheckpointerHasEnded` |
| `TestRebasesLoseNoWrite` | A rebase could begin during each of an SDK's three attempts. [Two rebases could also fail an insert](calls-that-two-moves-overtook.md). | The door keeps the body of a retry of up to 1 MiB, and runs it again itself. `TestRebasesDoNotUseUpAnSDKsAttempts` |
| `TestAResetOutlivesItsCoordinator` | The one failure on record was a legal read of the old state, which the test had wrongly refused. By reading, a slow read was also cancelled 100 ms after a reset, with `40001`. | A read that is its own transaction runs again in the new branch, as it did after a rebase. |

Neither of the last two failed in seven runs on two cores beside six busy loops, so their causes come from the records and the code.
