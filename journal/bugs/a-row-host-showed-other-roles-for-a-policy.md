# A row host showed other roles for a policy

**Showed.** A loop that made each policy again from `pg_policies` took it off its roles.

**Found by.** An independent test of migrations (a model's).

**Cause.** The host lacked the roles, so the branch's own stood for them.

**Fix.** The host gets a copy, with no rights, of each role of main's that a policy names.

**Test.** `test/bugs/rights/A-on-a-row-host-a-migration-that-rewrites-policies-takes-them-off-their-roles`.

**Cost.** A query for each use of a scratch database with such policies. The first needs main's server.
