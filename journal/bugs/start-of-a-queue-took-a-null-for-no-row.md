# The start of a queue took a null for no row

**How it showed.** A fork set `NOT NULL`, dropped it, wrote and filled a null, and set it again. `ORDER BY … DESC LIMIT 1` then gave nothing from 2,001 rows.

**Found by.** An independent test (a model's).

**Cause.** The search for a start also reads replaced versions, which may be older than the constraint. A null sorted first, and a start of nulls means that there is no row.

**Fix.** The search leaves out whatever has a null in its order.

**Cost.** None that was measured.

**Test.** `B-a-queue-seems-empty-after-a-not-null-is-dropped-and-set-again`.
