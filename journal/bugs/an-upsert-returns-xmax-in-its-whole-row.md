# An upsert returned xmax in its whole row

**Showed.** `RETURNING to_jsonb(t), xmax = 0` gave an object with a further key, `xmax`.

**Cause.** An upsert's `RETURNING` is evaluated over a view, which has `xmax` as an ordinary column. Only stars were spelled out.

**Fix.** Whole rows are too. A `t.*` inside an expression may be one value or several, and in a subquery the name may be another's, so those are refused.
