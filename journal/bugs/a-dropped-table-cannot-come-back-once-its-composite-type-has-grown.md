# A dropped table cannot come back once its composite type has grown (open)

**Showed.** A merge dropped a table. Main then added an attribute to a column's composite type, or dropped one. The revert advised taking ours, and was then refused for a malformed record literal. Main was unchanged. It is not a regression.

**Found by.** Whoever tried to break [the fix for a changed type](a-dropped-table-cannot-come-back-once-main-has-changed-its-type.md).

**Cause.** Values come back by their text, which has the old number of attributes.

**Not fixed.** None was tried. Give the type its old attributes for the time of the revert.

**Test.** `test/bugs/merges/D-a-dropped-table-cannot-come-back-once-its-composite-type-has-grown`, marked as open.
