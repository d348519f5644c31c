# `quote_all_identifiers` made every write in a fork fail

**How it showed.** With an extension that has operators, writes failed with 42704.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The digest of main's operators hashed their schemas as `regnamespace` prints them, which that setting changes.

**Fix.** It hashes the schemas' stored names.

**Test.** `test/bugs/sql/D-quote-all-identifiers-makes-every-write-fail`

**Cost.** Nothing.
