# An upsert misses an index that only its values imply

**Showed.** A false `42P10` if the condition of `ON CONFLICT` has a parameter or is narrower than that of the index, or a key has a time with no zone. Nothing is changed.

**Found by.** The tester of the clients and connectors.

**Cause.** A statement is translated once, before its parameters and the session's zone are known, and proves no implication.

**Fix.** None. Only the spellings were [mended](an-upsert-misses-an-index-that-postgresql-spells-in-another-way.md).

**Fix.** PostgreSQL is [asked](../arbiters.md). An index that a parameter chooses is still refused.

**Test.** `test/sql/testdata/scripts/arbiters_asked.sql`
