# What was left out did not fit with what landed

**Showed.** After a merge, a branch had two indexes of one name, and its next `CREATE TABLE` failed. So could a view land on a column that the target lacked.

**Found by.** `TestRandomSchemaHistories`, at seed 12.

**Cause.** A merge into a branch tries out the result only if the target has changed the base, and only where it has. But a source that has left something out, or whose table is left out now, has never had the base's schema beside its own changes.

**Fix.** Those merges are tried out too, wherever the result differs from the source.

**Test.** `TestWhatIsLeftOutMustFitWithWhatLands`.

**Cost.** Each such merge that changes the schema makes an empty copy of what it touches.
