# A fork gained rights through schema changes

**Showed.** Three ways, none of them in a release.

- After `NO FORCE` or `DISABLE ROW LEVEL SECURITY`, a fork read every row of a table whose policies main forces on its owner.
- Where Tine's login owned the tables, a merged `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC` gave everybody all rights on the side tables that Tine made afterwards, and the same `ON SCHEMAS` let anybody create in generated schemas.
  A `REVOKE EXECUTE ON FUNCTIONS` made the functions of extensions that were lent later unusable.
- A fork could create an extension in schema `tine`.

**Found by.** A second reading (a model's) of [policies](../policies-in-a-branch.md) and [extensions](../lent-extensions.md) in a branch.

**Cause.** Each is what PostgreSQL lets an owner do, and the scratch database was the only judge. Tine takes back from its objects what default privileges give to a role, but at that time [not what they give to `PUBLIC`](default-privileges-for-public-opened-tines-tables.md).

**Fix.** All three are refused: the default privileges at the merge, if they are for all schemas and for a role as which Tine makes objects.

**Test.** `test/bugs/sql/A-a-fork-gains-rights-through-schema-changes`.

**Cost.** A fork cannot undo its own `FORCE` on a table whose row security main enabled, nor create an extension in `pg_catalog`.
