# A revert lost a schema's default privileges

**Showed.** New tables in a schema that came back were closed to their reader.

**Found by.** An independent test of migrations (a model's).

**Cause.** The merge did not note them.

**Fix.** It does, and the revert puts them back.

**Test.** `test/bugs/rights/B-a-revert-brings-a-schema-back-without-its-default-privileges`.

**Cost.** A new field in a merge's record.
