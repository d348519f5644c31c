# A cast on main stops forks writing a whole row to a composite column

**How it showed.** Once main has an assignment cast with a function, `SET p = ROW(source.*)` fails in forks with `42846`.

**Found by.** A tester of the [fix for other rows](any-cast-on-main-stops-forks-writing-a-row-to-a-composite-column.md).

**Cause.** The check of main's casts needs a field to go round, and a star is none.

**Still open.** Leaving the check out would trade the error for a wrong answer. Expanding the star, or moving an `UPDATE`'s checks into its `WHERE`, would do. Neither was built.

**Test.** `test/bugs/operating/D-a-cast-on-main-stops-forks-writing-a-whole-row-to-a-composite-column`
