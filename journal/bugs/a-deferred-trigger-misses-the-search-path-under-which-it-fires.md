# A deferred trigger missed the search path under which it fired

**Showed.** A deferred trigger inserts into `log`. It was fired by `SET CONSTRAINTS` in another function with `SET search_path = a`, or by a commit after `SET LOCAL search_path`. PostgreSQL wrote `a.log`, and a fork `public.log`. It did so before the fix too.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** The trigger has copies only for the paths that were in force at the write: the session's, and that of the function that wrote.

**Fix.** A refusal. As it fires, the trigger checks the path in force against each word of its functions that several schemas have (`rewrite/deferred.go`), and fails with `0A000` if one would name something else.
With an `EXECUTE`, every such name of the catalog counts. A trigger with no such word, or with its own path, has no check.

**Test.** `test/sql/testdata/scripts/late_paths.sql`, and the script of this name in `test/bugs/sql`. That asked for main's answer, and now takes a refusal that writes nothing too.

**Cost.** [Such a transaction is refused](a-deferred-trigger-is-refused-under-a-later-search-path.md). A deferrable trigger with such a word parses the path at each row.

**Not covered.** By reading: the triggers of a table that this trigger writes, the helpers of a view that it reads, and a temporary table that is made after the write. A name that the later path lacks is still found.

**Tried afterwards.** With three tenants' schemas, on PostgreSQL 18, and on 15 with a row host. Quoted, spaced and upper-case paths, `SET LOCAL`, `COPY` and a block that commits gave main's answers. One regression: after the path had gone back to `public`, a commit was refused because a comment or a `RAISE` message held a table's name. The changed case fails on the earlier build, and takes only a refusal that wrote nothing.

**Open case.** `test/bugs/sql/B-a-deferred-trigger-reaches-the-wrong-table-through-a-trigger-a-view-or-a-temporary-table`.
