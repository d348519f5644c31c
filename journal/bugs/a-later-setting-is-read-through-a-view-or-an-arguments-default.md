# A later setting is read through a view or an argument's default

**Showed.** The database was given a custom setting after a session of main began. That session found it as empty text, and not NULL, in a table's default that it reached through a view, a rule or a `BEGIN ATOMIC` function, and in the default of a function's argument. A plain `INSERT` ends the session, as it should.

**Found by.** A tester of [the fix that follows reads by name](adding-a-custom-setting-ends-sessions-that-never-read-it.md). The build from before the fixes to custom settings gives empty text too.

**Cause.** `code_uses.sql` leads from a view, rule or such a function to what reading its tables runs, and not to what writing them runs. `stateful_code.sql` does not look at arguments' defaults.

**Fix.** None tried. Treat empty text as unset, or connect again after adding a setting.

**Test.** `test/bugs/sql/B-a-later-setting-is-read-through-a-view-or-an-arguments-default`, expected to fail.
