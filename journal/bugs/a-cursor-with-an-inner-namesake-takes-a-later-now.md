# A cursor with an inner namesake takes a later `'now'`

**Showed.** In a transaction that the door had begun again, the text `'now'` as a cursor's argument was later than `now()`. An inner block had declared a cursor of the same name, with a text argument. With another name the call fails with `40001`, as it should.

**Found by.** A tester of [the fix for a cursor's argument](plpgsql-rounds-a-later-now.md). The answer was as wrong before that.

**Cause.** The argument is checked as [the inner cursor's](a-cursor-takes-the-argument-types-of-an-inner-namesake.md), and text needs no check.

Any variable was taken for the last of its name in the text. So an inner block's variable, a loop's counter, or another cursor's argument hid the check too, as did a block's label.

**Fix.** Variables' types are kept by block and loop, and a label looks past the blocks inside its own. A cursor's arguments belong to that cursor.

**Test.** Six more ways in `TestPLpgSQLConvertsNoLaterNow`, and `test/bugs/sql/B-a-cursor-with-an-inner-namesake-takes-a-later-now`.

**Cost.** None. A name that is declared both as a `regclass` and as something else is still refused, in whichever blocks, so that check does not rest on finding their ends.
