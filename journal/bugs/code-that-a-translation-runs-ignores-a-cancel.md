# Code that a translation runs ignores a cancel

**How it shows.** An `ON CONFLICT` expression or a new column's default calls a function that loops. Neither a cancel nor `statement_timeout` stops the statement.

**Cause.** PostgreSQL folds the call in a scratch database, while the session's own backend is idle. Both signals went only to that backend.

**Fix.** Every loan of a scratch database that holds the user's code polls the session, and its process is ended when the client's patience is. Canceling the whole translation would be simpler, but that also builds what other sessions wait for.

**Test.** `TestCodeThatATranslationRunsCanBeStopped` in `internal/door/sql`
