# Grants on an extension's objects were dropped

**Showed.** `REVOKE … ON ALL FUNCTIONS` left an extension's open. On a row host, `ON ALL TABLES` missed foreign tables.

**Found by.** An independent test of migrations (a model's).

**Cause.** Only what the scratch database could mark was recorded.

**Fix.** A grant on all objects records those too. One that names what cannot be recorded is refused.

**Test.** `test/bugs/rights/B-a-forks-grant-or-revoke-on-an-extensions-function-is-dropped`, `test/bugs/rights/A-an-object-lands-with-the-rights-of-another-or-of-another-place`.

**Cost.** A new refusal, R210.
