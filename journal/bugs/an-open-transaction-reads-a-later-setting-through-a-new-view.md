# An open transaction read a later setting through a new view

**Showed.** The database was given a custom setting after a session of main began. During that session's transaction, a direct client made a view that reads it. The session found empty text there, and not NULL.

**Found by.** Whoever fixed [the same between transactions](a-later-setting-is-read-through-a-view-or-an-arguments-default.md), by reading.

**Cause.** The door took the schema's stamp when a session got a connection. One that kept its connection was judged by code that may be ten seconds old.

**Fix.** A session that has met a later setting has the stamp taken before each statement. That is done on another connection, since its own snapshot may be older than the view.

**Test.** `TestAnOpenTransactionIsJudgedByCodeThatIsNewerThanItself`, and the script of this name in `test/bugs/sql`.

**Cost.** One more round trip for each statement of such a session, where it was one for each transaction.

**Not covered.** Code that is committed between the stamp and the statement.

**Tried afterwards.** It held for a view, a view of a view, an argument's default, a column's default and after a savepoint, and for a view under `SERIALIZABLE`: each ended the session. A new view that reads no setting did not.
