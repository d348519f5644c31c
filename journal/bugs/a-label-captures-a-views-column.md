# A label captured a view's column

Never released. A routine's statement has its [views written out](../forms-inside-code.md#views), so PL/pgSQL sees their columns. A view was left alone if the first part of some name in it was a variable.
But `k.v` is also the variable `v` of a block labelled `k`, or of a function of that name. The statement then failed as ambiguous, and under `#variable_conflict use_variable` would have read the variable.

An independent differential test (a model's) found it. Every part of a name is now compared. The function `parts` in `TestViewsAndRoutinesThatFollowMainsPlanChangeNoAnswer` keeps it so.

The same change let `TRUNCATE` pass beside an open cursor, since the check knew a cursor's tables by the names of their views, and not the new ones. The script `beside_a_session` found that.
