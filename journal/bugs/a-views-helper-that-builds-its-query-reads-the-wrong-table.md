# A view's helper that builds its query read the wrong table

**Showed.** A view called a function that runs `EXECUTE format('… %I', name)`. In a fork it read the table of the session's path, though the view was read under a function's `SET search_path`, or a temporary table hid that table. It did so before the fix too.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** A view gets a copy for another lookup only if a word of its helper's body names something else there (`findsOther` in `rewrite/lookup.go`). A name that is passed in, put together, or written after `\n` in an `E''` string is no such word.

**Fix.** A helper with an `EXECUTE` counts as finding other names.

**Test.** `test/sql/testdata/scripts/late_paths.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** Under such a lookup the view has another row type, so [its whole row cannot be passed on](a-function-that-sets-search-path-cannot-pass-the-row-of-a-view-that-builds-a-query.md).

**Tried afterwards.** Under an empty path, `SELECT *`, `%ROWTYPE`, `RETURN NEXT`, `jsonb_agg` and an update of such a view gave main's answers. The lost row type costs more than was listed. Returning the whole row or an array of them fails, as does a cast to that array in a session whose temporary table hides another. So does a helper with `EXTRACT(year FROM day)`, if a table has that name. All worked before.
