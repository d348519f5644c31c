# A view's helper finds a function, sequence or type that is not on the path (open)

**Showed.** A function with an empty search path read a view, whose helper called `one()` or `nextval('s')`. That failed on main, and gave an answer in a fork.

**Found by.** Whoever tried to break [the fix for a helper's EXTRACT](a-view-loses-its-row-type-for-a-helpers-extract.md).

**Cause.** A view gets a copy for another path only if its helper may find something else there. Of the names that the path lacks, only a relation's after `FROM` counts.

**What failed.** A fix also counted a call of such a function, and such a sequence in `nextval`, `currval` or `setval`. A tester found that valid reads then failed, if another overload, which never ran, had such a call.
The view also lost its row type for a string, an alias or a `FILTER` that looked like one. The words of a body do not tell those apart. The fix was undone, since the bug only gives an answer where main gives an error.

**Test.** In `test/bugs/sql`: `B-a-views-helper-finds-a-function-or-sequence-that-is-not-on-the-path` and `B-a-views-helper-finds-a-type-that-is-not-on-the-path`, marked as open. `D-a-views-helper-fails-for-an-overload-that-it-never-calls` shows what the fix broke.

**Tried afterwards.** A tester read views of 23 helpers in four ways. The fix broke what is said above, and still found an extension's function. With it undone, all 92 answers are as they were before it.
