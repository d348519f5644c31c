# A new object got other default privileges than on PostgreSQL

**Showed.** A table that was made in a closed schema and moved to an open one landed open. A winner's table got its task's defaults, which were left out.

**Found by.** The same test's notes, and a comparison with plain PostgreSQL (a model's).

**Cause.** The merge made objects where they ended up, and repeated grants that were copied from the branch's defaults.

**Fix.** It gives each what main's defaults say at its birth.

**Test.** `test/bugs/rights/A-an-object-lands-with-the-rights-of-another-or-of-another-place`.

**Cost.** None.
