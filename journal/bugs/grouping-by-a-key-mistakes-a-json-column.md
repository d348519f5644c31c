# Grouping by a key mistook uses of a `json` column

**How it showed.** `GROUP BY id, 1` over `j ->> 'a'`, and a subquery that aggregates the same table's column, failed, though 0.4.0 ran them. `ROLLUP (j ->> 'a')` gave a value for NULL, and a `point` was rounded under a low `extra_float_digits`.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Each use of a column with no equality was put in an aggregate of its text: also a use that is itself grouped by, or that belongs to a subquery.

**Fix.** Those are left alone, a shape no longer goes by way of text, and a repeated expression of a grouping set is refused.

**Test.** `test/bugs/sql/B-grouping-by-a-key-gives-what-main-does`

**Cost.** That refusal. Group by the result's number.
