# Converting a temporary table's column runs main's later function

**Showed.** Main replaced the function of an assignment cast. An earlier fork ran `ALTER COLUMN … TYPE` on a temporary table, and got the new function's value. Before main's change it got the old one.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** That statement's cast is [checked](a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md) only if it is written.

**Fix.** The user's casts that the conversion may run are checked before and after it, and it fails with `0A000` if main has changed one. Adding a `USING` to hold the check was set aside, since a generated column takes none.

**Cost.** Unless both types are PostgreSQL's own, every cast of the user's to the new type counts.

**Test.** The script of this name in `test/bugs/guards`.
