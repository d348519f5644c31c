# Converting a temporary table's column runs main's later function (open)

**Showed.** Main replaced the function of an assignment cast. An earlier fork ran `ALTER COLUMN … TYPE` on a temporary table, and got the new function's value. Before main's change it got the old one.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** That statement's cast is [checked](a-cast-in-a-temporary-tables-definition-runs-mains-later-function.md) only if it is written.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/guards`, marked as open.
