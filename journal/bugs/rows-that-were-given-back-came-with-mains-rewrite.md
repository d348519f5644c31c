# Rows that were given back came with main's rewrite of their table

**Showed.** A branch took a fork's row of a table without a key, and reverted that. The fork landed, main widened a column, and the branch's next merge of main brought the row with no conflict.

**Found by.** An independent test of merges (a model's).

**Cause.** A table that lands whole was a conflict if the target had written to it, or had excluded it. An entry and its giving back cancel, and so were neither.

**Fix.** It is a conflict if the target's table has any entry whose origin the target has declined. A branch's own copy of the table may lack those, so there any declined work counts.

**Test.** `merges/B-rows-that-were-given-back-come-with-mains-rewrite-of-their-table`.

**Cost.** One query for each such table, only in a branch that has given work back.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
