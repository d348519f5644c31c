# Discarded forks' schemas filled a node's memory

**Showed as:** with a large schema, each rollout that ran DDL left its node larger for good, past its budget.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** a cached statement weighs as much as its text, but holds its space, and so a whole catalog. The bound on spaces therefore freed nothing.

**Fix:** each time 32 spaces have left their cache, the statements and shapes of all that have left are forgotten.

**Left:** spaces and catalogs are still bounded by count, not by bytes.

**Test:** the script of this name in `test/bugs/scale`.

**Cost:** with more than 256 schemas in use on a node, a session whose space has left the cache translates its statements again after each sweep. That was not measured.
