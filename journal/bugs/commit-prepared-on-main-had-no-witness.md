# `COMMIT PREPARED` on main had no witness

**Found by** an independent test (a model's). One of two synchronous standbys missed the commit and was promoted. Tine served it, without a row that it had acknowledged.

**Cause.** The door took the statement for a read, and then asked the server whether its transaction had written. It had not: what it commits is another transaction.

**Fix.** `COMMIT PREPARED` and `ROLLBACK PREPARED` count as statements that commit by themselves. The door follows each with a durable marker, and has that witnessed before the client hears.
Forks and real databases refuse both. Every other command that can commit by itself is known to write.

**Cost.** One more commit after each of the two statements.

**Test.** `core/A-commit-prepared-on-main-has-no-witness-so-a-standby-that-lacks-it-is-served`.
