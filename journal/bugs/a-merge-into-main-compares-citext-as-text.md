# A merge into main compared `citext` as text

**Showed.** With the extension outside `public`, a fork's `CHECK (a IS DISTINCT FROM b)` landed as a comparison of text, and main then took `'a'` and `'A'`.

**Found by.** Whoever fixed [the same between branches](merge-between-branches-compares-citext-as-text.md), by reading.

**Cause.** As printed, such an expression has no place for its operator's schema. A cell's search path had only `pg_catalog` and `public`, and a table whose expressions name nothing was checked outside any cell.

**Fix.** A cell has the extensions' schemas on its path, after `public`. A table with a column of an extension's type and such an expression is not inert, so it gets a cell.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Merges of such tables run in a cell. A check that an earlier release landed in this way stays as it is: make it again.

**Tried afterwards.** The script fails on the build from before the fix. A view with `IS DISTINCT FROM` and `NULLIF`, and a generated column, gave the same answers in the fork, on main and in a later fork.
