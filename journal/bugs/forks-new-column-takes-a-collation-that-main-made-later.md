# A fork's new column took a collation that main made later

**Showed.** Main made a collation. An earlier fork gave it to a new column, although its queries could not name it.

**Found by.** Whoever fixed the same for queries, by reading.

**Cause.** DDL is tried in a scratch database that is given main's latest collations, range types and text search objects. Only the walk of a query looked for later ones.

**Fix.** Before the trial, the statement's collations, types, range constructors and text search constants are held against the names that the fork's catalog lists.

**Test.** `TestADefinitionNeverNamesWhatMainMadeLater`, and the script of this name in `test/bugs/guards`.

**Cost.** Such DDL fails with `0A000` until the fork takes main. DDL that names a built-in collation, or a type such as `serial`, takes one more query.

**Tried afterwards.** Columns, indexes, domains, views and partition keys that name earlier collations, ranges and search configurations were not refused.
