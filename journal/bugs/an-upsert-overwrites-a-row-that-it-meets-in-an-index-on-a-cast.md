# An upsert overwrote a row that it met in an index on a cast

**Showed.** `ON CONFLICT (who, at)` also took an index on `(who, at::date)`, and updated another row where PostgreSQL raises `23505`.

**Found by.** The tester of the clients and connectors.

**Cause.** Indexes were matched by their text with every cast taken off.

**Fix.** The casts that change a value are compared too, but for one that its use adds unasked (`rules/infer.go`). The first form took `id / 2::numeric` for `id / 2`; the comparison with PostgreSQL showed that, and the types that a value is used as are now compared as well. Asking the server to compare literals was given up, since a bad literal would abort the transaction.

**Test.** The script of this name in `test/bugs`, and `TestScripts/arbiters`, which compares 62 pairs with PostgreSQL.

**Cost.** None.

**Tried afterwards.** 147 indexes were compared with PostgreSQL. Three that had been found [were missed](an-upsert-misses-an-index-on-an-array-or-a-needless-cast.md).
