# A NOT VALID foreign key's old orphans stopped a refresh and a revert

**Showed.** Main had an orphan row under a `NOT VALID` foreign key. A refresh that brought the row was refused, and so was the revert of a merge that had deleted it.

**Found by.** The tester of clients, by replaying recipes for migrations.

**Cause.** A merge checked every row that it landed, and never asked whether the key had been validated.

**Fix.** If the key is `NOT VALID` on both sides, a row that lacks its parent in the source too lands. A merge into main is still refused, unless it is a revert: a fork could drop the key, write orphans and add it again.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Each orphan's parent is looked for in the source. The refusal stays if the parent's key has another type there, or if the merge joins rows of that table.

**Tried afterwards.** It held in eleven histories. A parent that either side had removed, before a refresh or after the merge that was reverted, was still a conflict. An orphan that a fork made by dropping the key landed in a sibling, and main refused it from there.
