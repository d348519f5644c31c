# A fork's catalogs printed constants in another style

**Showed as:** `pg_get_expr` gave `'14 days'` to a session with `IntervalStyle = iso_8601`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the copies of the catalogs keep definitions as text, printed under fixed settings.

**Fix:** the stand-ins print intervals, dates and timestamps again under the session's settings. Arrays and ranges of them, and a whole function's definition, stay as they were.

**Test:** the script of this name in `test/bugs/migrations`, and `test/sql/testdata/scripts/ddl_defaults.sql`.

**Cost:** a function call for each definition. The copies' format is 6, and they are made again.
