# Some forms of grouping by a key failed

**Showed.** An error, as in 0.4.0, for a `json` column under a `*` of several tables or in `ROW(t.*)`, a composite column with no equality, and a key that is grouped by a number after a `*`, only in grouping sets, or through a join's alias.

**Found by.** The tester of SQL.

**Cause.** A view has no key, so the rewriter adds the columns to the grouping. It did not recognize these forms.

**Fix.** Stars are spelled out where they are in the way. A composite's fields are looked at, a key that is in every grouping set counts, and a hidden table goes by its join's alias.

**Test.** `test/sql/testdata/scripts/grouping.sql` and `test/bugs/sql/D-some-forms-of-grouping-by-a-key-fail`.

**Cost.** None.

**Tried afterwards.** Eight forms with stars, self-joins and grouping sets gave main's answers, and so did six with a number after a subquery's or view's `*`.
Those under the `*` of a join with `USING` or an alias were [fixed later](grouping-by-a-key-fails-under-some-stars.md).
