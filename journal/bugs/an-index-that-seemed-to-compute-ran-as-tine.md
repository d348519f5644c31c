# An index that seemed only to compute ran as Tine

**Showed.** A fork's function reached one of Tine's through its search path. A merge landed an index of it, and Tine's planner then ran it as a superuser.

**Found by.** An independent test (a model's).

**Cause.** The merge judged the function by its words.

**Fix.** That judge is gone. A new index of a function lands only on a table whose owner lacks Tine's rights, as does the function's. Main's own rule then refuses any expression that a planner would fold, and `ANALYZE` runs it as that owner.

**Test.** `TestAnIndexOfAFunctionLandsOnlyOnAnOrdinaryRolesTable`.

**Cost.** On a table that a superuser owns, such an index must again be made on main, as in 0.6.1. On other tables, functions that do more than compute now land.
