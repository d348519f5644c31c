# A fork cannot write through a temporary view (open)

**Showed.** An `UPDATE` of a temporary view of an ordinary table fails: PostgreSQL cannot update a generated view, or denies permission for one. Nothing is changed.

**Found by.** Whoever fixed [stored columns](update-of-other-columns-recomputes-a-stored-column.md). It is older than that fix.

**Cause.** PostgreSQL keeps a temporary view by itself, over the view that the fork reads. A write needs a writer that is made for its statement.

**Not fixed.** None was tried. Write the table, or a view that is not temporary.

**Test.** The script of this name in `test/bugs/sql`.
