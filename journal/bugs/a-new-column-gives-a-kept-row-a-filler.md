# A merge's new column gave some rows a filler

**Showed.** A fork copied a column into a new one and dropped the old. A row that theirs kept had its value in neither. And a fork's new rows missed the default of a column that main had added, if the fork took main before it landed.

**Found by.** Independent tests of landings, and of clients' records (models').

**Cause.** As [in a revert](a-returning-column-gives-rows-a-filler.md).

**Fix.** The same.

**Test.** `TestARowThatTheirsKeepsGetsItsValueInANewColumn`, and `B-a-forks-new-rows-miss-a-columns-default-if-it-takes-main-before-it-lands`.

**Cost.** A merge of main writes the branch's own new rows again, if their default is not what main's rows got. One that reads the clock, draws from a sequence or calls your function is not computed, nor any in a table without a key: those rows still get what main's did.
