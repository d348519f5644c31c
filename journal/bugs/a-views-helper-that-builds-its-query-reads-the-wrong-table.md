# A view's helper that builds its query reads the wrong table (open)

**Showed.** A view called a function that runs `EXECUTE format('… %I', name)`. In a fork it read the table of the session's path, though the view was read under a function's `SET search_path`, or a temporary table hid that table. It did so before the fix too.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** A view gets a copy for another lookup only if a word of its helper's body names something else there (`findsOther` in `rewrite/lookup.go`). A name that is passed in, put together, or written after `\n` in an `E''` string is no such word.

**Not fixed.** None was tried. Call the helper without the view, or give the table's schema. Counting every `EXECUTE` as finding other names may do.

**Test.** `test/bugs/sql/B-a-views-helper-that-builds-its-query-reads-the-wrong-table`, marked as open.
