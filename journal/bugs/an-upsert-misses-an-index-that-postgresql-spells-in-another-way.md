# An upsert missed an index that PostgreSQL spells in another way

**Showed.** A false `42P10` for `coalesce(parent, -1)`, `IN ('open')` and `deleted = false`, even in the index's own words.

**Found by.** The tester of the clients and connectors.

**Cause.** PostgreSQL stores those in other words, and the texts were compared.

**Fix.** Numbers, midnights, lists and comparisons with a truth value get one spelling. [Some are left](an-upsert-misses-an-index-that-only-its-values-imply.md).

**Test.** The script of this name in `test/bugs`, and `TestScripts/arbiters`.

**Cost.** None.

**Tried afterwards.** Of 147 indexes, six are missed as before: `CASE` with no `ELSE`, `BETWEEN`, two with a column in the list of `IN`, and two comparisons of `citext`.
