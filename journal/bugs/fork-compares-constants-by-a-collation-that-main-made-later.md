# A fork compared constants by a collation that main had made later

**Showed.** Main replaced a collation under its own name. An earlier fork's `SELECT 'a' = 'A' COLLATE names` gave the new one's answer, until some statement there read a table.

**Found by.** Whoever fixed [the moves that a refreshed fork follows](a-refreshed-fork-follows-mains-earlier-moves-of-types.md), while trying to break that. It is older.

**Cause.** A statement was tied to its era only if the node already knew that the collation had moved.

**Fix.** Any `COLLATE` that may name one of the user's ties it.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** Such a statement reads one more empty view.
