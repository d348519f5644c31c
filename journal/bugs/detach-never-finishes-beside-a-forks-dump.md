# Detach never finished once a fork's dump was in another database

**How it showed.** Each `tine detach` exited 1 at its last step, since the branches' role owned tables in another database of the server. Nothing was lost.

**Found by.** The tester of the operator's tools.

**Cause.** A fork's dump names that role as the owner.

**Fix.** The role stays as `former_branch_N`, with no login, as it does when it owns something in main's database. That holds only if it has been granted nothing in another database. A copy of an attached database always has such grants, and may need the role under its name, so there the detach fails as before.

**Test.** `test/bugs/operating/D-detach-never-finishes-once-a-forks-dump-is-in-another-database`.

**Cost.** A role is left behind in that case.

**Wrong guess.** That a dump and a copy cannot be told apart from inside one database. `pg_shdepend` has the kind of each dependency.

**Tried afterwards.** A tester loaded a dump with a schema, a type, a view and a definer into another database, and one table of it into main's. The detach finished, the tables that were read kept their rows, and the role stayed with no login and no memberships.
