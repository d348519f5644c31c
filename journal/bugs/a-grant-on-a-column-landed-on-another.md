# A grant on a column landed on another

**Showed.** A fork revoked a column and renamed it. On main the role could still read it.

**Found by.** An independent test of migrations (a model's).

**Cause.** The record held the column's name as it was.

**Fix.** Records follow their objects and columns from each catalog to the next. A merge asks about an earlier release's.

**Test.** `test/bugs/rights/A-a-forks-grant-on-a-column-lands-on-another-after-a-rename`, `test/bugs/rights/A-grants-that-an-earlier-release-recorded-land-wrongly`.

**Cost.** Each schema change of a branch that has grants looks at all of them.
