# A revert in a branch made a column generated over a later value

**Showed.** A merge into a branch dropped a stored column's expression, and the branch then wrote 77 there. The revert landed. The column was `GENERATED ALWAYS AS (a * 2)` again, and held 77 where `a` was 1.

**Found by.** The tester of the core.

**Cause.** Main fills such a table again, which conflicts with any later write. A branch only put the definition back.

**Relative.** After such a revert, the source's later rows landed in the generated column as they were.

**Fix.** If a column becomes generated in a branch that has written to its table, the merged rows are held to the expression. So are the rows of a source in which the column is plain (`land/regenerated.go`).

**Not built.** A conflict for any later write, as on main: writes to other columns used to land rightly.

**Test.** The script of this name in `test/bugs/merges`, and `TestAColumnThatIsGeneratedAgainAgreesWithItsRows`.

**Cost.** That revert reads the table. If the expression calls your function, which a merge into a branch cannot run, any later write is a conflict. No choice settles it: leave the table out.

**Tried afterwards.** Later rows that agree with expressions of rounded and padded types, and merges between siblings of which one dropped the expression, met no false conflict.
The revert landed over later rows that agree with a rounded number and a `varchar`, nulls included.
