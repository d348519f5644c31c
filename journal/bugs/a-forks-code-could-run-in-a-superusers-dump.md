# A fork's code could run in a superuser's dump

**Showed.** Only by reading. No release had it.

**Found by.** A second reading (a model's) of [the shipping of real databases](../sealed-databases.md).

**Cause.** `pg_dump` was lent a superuser's connection. Before PostgreSQL 18 it reads each sequence by name, and locks none. Autovacuum runs a fork's functions meanwhile, and one could give that name to a table with an index of an expression, which the planner then evaluates.
The guard in place barred only views and foreign tables.

**Fix.** The dump has a login of its own, with the rights of the database's owner and `BYPASSRLS`. `SET ROLE` would not do, since a function can reset it. Autovacuum's limits now hold in passing copies too, which has no test of its own.

**Test.** `TestADumpHasOnlyItsBranchsRights`. It shows the rights, and does not stage the race.

**Cost.** A database in which the branch has revoked its own right to read a table cannot be shipped.

**A second reading** (a model's) shipped twenty unusual databases, and tried a branch's statements on roles, parameters and other databases beside a sibling. It gained no right. These are now refused at once, and `TestADumpThatWouldDifferIsRefused` has them:

- A sequence that the role may not read, and an object that `session_user` owns. `pg_dump` gives up at those by itself, which passed for an interruption, so a fork tried for 90 s.
- A view or sequence that the branch had added to an extension, which the copy silently lacked. An old version of an extension likewise became the newest.
