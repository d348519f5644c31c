# Adding a custom setting ended sessions that never read it

**Showed.** A migration gave the database a custom setting and made a function that reads it. An open session of main was then ended with `57P01` at a plain `SELECT`.

**Found by.** The tester of the SQL door's fixes.

**Cause.** The fix for [custom settings' names](a-custom-settings-name-reaches-another-session-of-main.md) took every statement to read whatever any of main's code reads.

**Fix.** Each setting's reads are followed by name, as other effects are. Making a function, view, policy or trigger reads nothing. `DO` and `EXECUTE` still count as reaching all code.

**Still ends a session.** A statement that reaches code with an `EXECUTE` or a computed name, since that might read the setting.

**Test.** `TestOnlyAStatementThatReachesALaterSettingEndsItsSession`, and `test/bugs/sql/D-adding-a-custom-setting-ends-sessions-that-never-read-it`.

**Cost.** A node reads what main's code names whenever some of it reads a setting.

**Tried afterwards.** Of fifteen ways to read a later setting, eleven ended the session, among them partitions' triggers, a domain's default, an operator and a procedure. [Four found empty text](a-later-setting-is-read-through-a-view-or-an-arguments-default.md).
