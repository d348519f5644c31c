# An open transaction reads a later setting through a new view (open)

**Showed.** The database was given a custom setting after a session of main began. During that session's transaction, a direct client made a view that reads it. The session found empty text there, and not NULL.

**Found by.** Whoever fixed [the same between transactions](a-later-setting-is-read-through-a-view-or-an-arguments-default.md), by reading.

**Cause.** The door takes the schema's stamp when a session gets a connection. One that keeps its connection is judged by code that may be ten seconds old.

**Not fixed.** None was tried. Test the setting with `nullif`.

**Test.** `test/bugs/sql/B-an-open-transaction-reads-a-later-setting-through-a-new-view`, marked as open.
