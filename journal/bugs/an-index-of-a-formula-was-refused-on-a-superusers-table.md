# An index of a formula was refused on a superuser's table

**Showed.** An index of a function that only calls `lower` no longer landed in `tine dev`.

**Found by.** An independent test (a model's).

**Cause.** [An earlier fix](an-index-that-seemed-to-compute-ran-as-tine.md) took out a judge that looked for dangerous words.

**Fix.** An SQL function passes if its parse tree is one expression of a few known kinds of node, and everything on the server that has one of its names is built in, or an extension's, and immutable. It may have no setting. Who runs it cannot be changed: PostgreSQL analyzes an index as its table's owner.

**Test.** `test/bugs/rights/D-an-index-of-a-forks-function-is-refused-on-a-superusers-table`, and `TestAnIndexOfAFunctionLandsOnlyOnAnOrdinaryRolesTable`.

**Cost.** PL/pgSQL, and a function that calls another of the user's, are still refused on such a table. As for any superuser's SQL function, a role that may create on a writer's search path can later add an overload.
