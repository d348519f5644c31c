# Any role could run code as a superuser

**How it showed.** A domain named `bool`, ahead of `pg_catalog` in the path, had its check run as `postgres` by any DDL.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.before_ddl` was a definer that kept the caller's search path, in order to learn it.

**Fix.** A trigger that is no definer notes the path. Three more definers lacked a fixed one and have it. `TestEveryDefinerOfTinesFixesItsSearchPath` enumerates them.

**Test.** `test/bugs/guards/A-any-role-of-the-database-can-run-code-as-superuser`

**Cost.** One more event trigger.
