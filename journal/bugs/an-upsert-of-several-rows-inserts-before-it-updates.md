# An upsert of several rows inserted before it updated

**Showed.** A false `23505` when one row freed a unique value for the next, and a trigger that stored a wrong balance.

**Found by.** The tester of the clients and connectors.

**Cause.** The result read all of the proposed rows before it started the update.

**Fix.** The update draws the rows, one at a time. That alone left an upsert of 600 rows wrong, since the planner hashed them; the join now has a form that cannot be hashed. That form took 10 s for 10,000 rows of a table that the fork had made, against 2 s, so such tables, and those with no key, keep the old one: see [what is left](a-merge-statement-takes-its-rows-clause-by-clause.md).

**Test.** The script of this name in `test/bugs`, and `sql/B-an-upsert-of-many-rows-inserts-before-it-updates`.

**Cost.** None seen: 10,000 rows took 1.5 to 2.4 s, before and after, in single runs.

**Tried afterwards.** Keys of 22 types, freed unique values, row triggers and concurrent upserts held. The statement's `AFTER UPDATE` trigger fires in another place than on main, as before.
