# A direct write returned null for the old row

**Found by** an independent test (a model's). On PostgreSQL 18, `UPDATE … WHERE key = … RETURNING old.balance` gave null in a fork, with no error.

**Cause.** The direct form is an insertion into a side table, with the client's `RETURNING`. An insertion has no old row.

**Fix.** A write whose results name `old` or `new` has no direct form, and so no draft.

**Cost.** Those writes take the general form.

**Tests.** `sql/B-an-update-by-key-returns-null-for-the-old-row`, and `release_18.sql`.
