# A fork whose table had a collation that main replaced could not take main

**Showed.** The refresh was refused with the conflict `schema "tine_was_1_17251" does not exist`.

**Found by.** Whoever fixed [the moves that a refreshed fork follows](a-refreshed-fork-follows-mains-earlier-moves-of-types.md), while trying to break that. It is older.

**Cause.** The merged schema is tried in a scratch database before it has the fork's moves, so the column named main's kept copy there. A range type, the first suspect, was not affected.

**Fix.** It gets the moves of the collations that its columns have (`HeldCollations`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** The refresh held, but the fork could then [land a column that detach drops](detach-drops-a-column-that-landed-after-main-renamed-its-collation.md).
