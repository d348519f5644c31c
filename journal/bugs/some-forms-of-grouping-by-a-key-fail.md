# Some forms of grouping by a key fail (open)

**How it shows.** An error, as in 0.4.0, for a `json` column under a `*` of several tables or in `ROW(t.*)`, a composite column with no equality, and a key that is grouped by a number after a `*`, only in grouping sets, or through a join's alias.

**Cause.** A view has no key, so the rewriter adds the columns to the grouping. It does not recognize these forms.

**Not fixed.** No change was tried. Name the columns, and group by them.

**Test.** `test/bugs/sql/D-some-forms-of-grouping-by-a-key-fail`
