# A function renamed into an overload took another's calls

**Showed.** One default called `kind(anyelement)` and another `other(int)`. Once main had renamed the second to `kind`, a fork called it in both.

**Found by.** Reading an earlier fix (a model).

**Cause.** `pg_depend` cannot tell a rename from a grant.

**Fix.** A cut has PostgreSQL print the expression with the function's schema on the path. It prints the schema only if the bare call would mean another function. The fork then refuses that table's or view's expressions with `0A000`, as it does for any that calls both.

**Test.** `sql/B-a-function-that-main-renames-into-an-overload-takes-the-calls-of-a-table-that-calls-both`.

**Cost.** It also refuses if such a table is locked exclusively at that instant, or if a built-in function hides the call.
