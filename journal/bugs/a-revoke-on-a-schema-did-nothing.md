# A revoke on a schema or function did nothing

**Showed.** The merge exited 0, and `PUBLIC` kept both.

**Found by.** An independent test of migrations (a model's).

**Cause.** It ran as the tables' owner, whom PostgreSQL only warned.

**Fix.** It runs as the object's owner, and those warnings refuse the merge.

**Test.** `test/bugs/rights/A-a-forks-revoke-on-a-schema-or-function-lands-and-does-nothing`.

**Cost.** None.
