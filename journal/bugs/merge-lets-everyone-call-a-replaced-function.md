# A merge let everyone call a replaced function

**How it showed.** A fork replaced a SQL-standard body and dropped the column that it had read. `REVOKE … FROM PUBLIC` was undone.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The function is replaced in place, and keeps its privileges.

**Test.** `test/bugs/migrations/A-merge-lets-everyone-call-a-replaced-function`.

**Cost.** None.
