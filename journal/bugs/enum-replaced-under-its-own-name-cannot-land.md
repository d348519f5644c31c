# An enum replaced under its own name could not land

**How it showed.** The merge was refused with `cannot drop type`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The old type was dropped first, because its name was wanted, while a column still had it.

**Fix.** It is renamed aside, and dropped last.

**Test.** `test/bugs/migrations/D-enum-replaced-under-its-own-name-cannot-land`.

**Cost.** None.

**Tried afterwards.** Alembic's order of the statements, with an array column and a table without a key, landed and was reverted twice, and forks from each stage took main at each later one.
