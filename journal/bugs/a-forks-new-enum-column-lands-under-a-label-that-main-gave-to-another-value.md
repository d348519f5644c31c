# A fork's new enum column landed under a label that main had given to another value

**Showed.** A fork stored `normal` in a new column. Main renamed that to `low`, and `high` to `normal`. The row landed as what had been `high`.
A new column of a composite type was rounded if main had narrowed an attribute, and had its fields exchanged if main had dropped and added one.

**Found by.** The tester of the core. Whoever fixed it found the composite types, by trying.

**Cause.** A change of a type was a conflict only for tables that main had copied because of it. A new column's values land as text.

**Fix.** A new column is a conflict if the other side has moved a label to another place, in its type or a part of that. So is a new definition with a literal of such an enum.
Into main it is also one if main has changed a composite type's attributes, or both renamed and added labels, which cannot be told from a move.

**Test.** The script of this name in `test/bugs/migrations`, and `A-merge-rounds-a-forks-values-to-a-changed-composite-type`.

**Cost.** These used to land rightly, and are now conflicts: a new column of a composite type whose attribute main renamed, or of an enum of which main renamed one label and added another, or whose labels a sibling swapped.

**Tried afterwards.** It also refused, for good, [the revert of a drop](a-dropped-table-cannot-come-back-once-main-has-changed-its-type.md). Added labels, a refresh after the rename, and a fork's own renames of columns and tables met no new conflict.
