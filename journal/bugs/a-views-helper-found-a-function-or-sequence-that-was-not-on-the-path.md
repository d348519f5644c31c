# A view's helper found a function or sequence that was not on the path

**Showed.** A function with an empty search path read a view, whose helper called `one()` or `nextval('s')`. That failed on main, and gave an answer in a fork.

**Found by.** Whoever tried to break [the fix for a helper's EXTRACT](a-view-loses-its-row-type-for-a-helpers-extract.md).

**Cause.** A view gets a copy for another path only if its helper may find something else there. Of the names that the path lacks, only a relation's after `FROM` counted.

**Fix.** `callsLacked` in `rewrite/lookup.go` also counts a call of such a function, and such a sequence in `nextval`, `currval` or `setval`.

**Test.** `test/bugs/sql/B-a-views-helper-finds-a-function-or-sequence-that-is-not-on-the-path`.

**Cost.** Under that path such a view has another row type, even if the call is never reached.

**Still open.** A type that the path lacks is still found: `test/bugs/sql/B-a-views-helper-finds-a-type-that-is-not-on-the-path`. So is a function that shares its name with one of PostgreSQL's, or any if one of the view's helpers sets a path. The words of a body do not tell those from valid uses, for which a copy would cost the view its row type.
