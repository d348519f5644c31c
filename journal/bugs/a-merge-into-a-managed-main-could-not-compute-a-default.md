# A merge into a managed main could not compute a default

**Showed.** Once main had dropped a column with a default, an earlier fork's merge failed with `must be superuser to call pg_nextoid()`.

**Found by.** An independent test of row hosts (a model's).

**Cause.** The default was computed under a role that is made for the purpose, which takes a superuser.

**Fix.** Only a default that calls none of the user's code is computed there, so a managed main does it directly, read-only.

**Test.** `test/bugs/merges/D-a-forks-insert-cannot-merge-into-a-managed-main-that-has-dropped-a-column-with-a-default`.

**Cost.** None.
