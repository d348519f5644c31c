# A refresh left a column with an enum that main had replaced

**Seen.** Main replaced an enum under its own name. After a refresh the fork's column refused the new label.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The column's definition reads the same, so the copy of the table kept the target's column, with the old type.

**Fix.** A table that the source has rebuilt takes the source's own columns. Any other column that still has the old type is [dealt with as for a renamed label](refresh-fails-after-main-renames-an-enum-label.md).

**Test.** `test/bugs/migrations/B-refresh-leaves-a-column-with-an-enum-that-main-replaced`.

**Cost.** None.
