# A cursor with an inner namesake takes a later `'now'`

**Showed.** In a transaction that the door had begun again, the text `'now'` as a cursor's argument was later than `now()`. An inner block had declared a cursor of the same name, with a text argument. With another name the call fails with `40001`, as it should.

**Found by.** A tester of [the fix for a cursor's argument](plpgsql-rounds-a-later-now.md). The answer was as wrong before that.

**Cause.** The argument is checked as [the inner cursor's](a-cursor-takes-the-argument-types-of-an-inner-namesake.md), and text needs no check.

**Fix.** None tried. Giving the cursors different names avoids it.

**Test.** `test/bugs/sql/B-a-cursor-with-an-inner-namesake-takes-a-later-now`, expected to fail.
