# A fork could use a collation, a text search configuration and a range type that main made later

**Showed.** An earlier fork answered `COLLATE names`, `to_tsvector('words', …)` and `span(1.5, 2)` once main had created them.

**Found by.** The tester of the clients and connectors.

**Cause.** These objects have no descriptions, so nothing said which of them a cut had, and PostgreSQL found the latest.

**Fix.** Main notes their names (`tine.named`), a catalog lists them, and a merge into a branch gives it both sides' names. A query or routine that names another of the user's is refused (`0A000`).
A check against the fork's cut, as for operators, would have refused them for good: that cut does not move when the fork takes main.

**Test.** The script of this name in `test/bugs/guards`.

**Cost.** One query when a statement that names a built-in collation or configuration is first translated.

**Not covered.** A fork's DDL [could still name them](forks-new-column-takes-a-collation-that-main-made-later.md).
Nor are these refused: a name that is computed or a parameter, one that the fork has in another schema, an extension's, a routine that was translated earlier, and anything in a fork's new database or a fork from before 0.5.0.

**Tried afterwards.** Nothing valid was refused after a refresh, a merge from a refreshed parent or a later sibling, a revert and its undoing, or main's renames. Forks of 0.4.0, row hosts and `--since` were not tried.
