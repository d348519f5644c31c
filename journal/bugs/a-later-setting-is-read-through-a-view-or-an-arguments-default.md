# A later setting is read through a view or an argument's default

**Showed.** The database was given a custom setting after a session of main began. That session found it as empty text, and not NULL, in a table's default that it reached through a view, a rule or a `BEGIN ATOMIC` function, and in the default of a function's argument. A plain `INSERT` ends the session, as it should.

**Found by.** A tester of [the fix that follows reads by name](adding-a-custom-setting-ends-sessions-that-never-read-it.md). The build from before the fixes to custom settings gives empty text too.

**Cause.** `code_uses.sql` led from a view, rule or such a function to what reading its tables runs, and not to what writing them runs. `stateful_code.sql` did not look at arguments' defaults.

**Fix.** [Writes are followed](a-setting-that-is-set-through-a-view-reaches-another-session-of-main.md), and arguments' defaults are read.

That alone left the case failing, since its view is newer than the door's reading of main's code. So a session that has met a later setting takes [the schema's stamp](new-code-of-main-leaves-a-setting-to-another-session.md) with each connection.

That missed [a session that keeps its connection](an-open-transaction-reads-a-later-setting-through-a-new-view.md).

**Test.** `TestAnIndirectReadOfALaterSettingEndsItsSession` and `test/bugs/sql/B-a-later-setting-is-read-through-a-view-or-an-arguments-default`.

**Cost.** Each transaction of such a session takes one more round trip.
