# A fork on a row host cannot read a `regclass` column that it added (open)

**Showed.** The fork added the column and wrote main's tables to it. Reading it failed with `relation "17308" does not exist`, and the merge was a conflict with a like message. Without a row host it reads rightly.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-from-a-row-host-lands-as-another-relation.md). The tester of that fix wrote the case.

**Cause.** Not traced. The number in the message suggests that the value is kept as text and read as a name.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
