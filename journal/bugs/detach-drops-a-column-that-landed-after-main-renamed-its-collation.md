# Detach dropped a column that had landed after main renamed its collation

**Showed.** A fork made a column with one of main's collations, and main renamed that. The merge gave main's real column the copy that Tine keeps for earlier forks, `tine_was_1_17251.names`.
Schema changes in later forks then failed with `schema "tine_was_1_17251" does not exist`, and `tine detach` dropped the column with its values.

**Found by.** Whoever tried to break [the refresh of such a fork](fork-whose-table-has-a-collation-that-main-replaced-cannot-take-main.md). A direct merge had always done it. That fix opened a second way, by a refresh that used to be refused.
Reclaim was the first suspect for a loss, but it leaves a copy that anything depends on.

**Cause.** A column keeps its type's declared name beside the real one, but has only the real name of its collation, and a merge into main wrote that.

**Fix.** Such a column is a conflict (`checkCollations`). The fork takes main, gives the column a present collation, and lands.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** A revert that would bring back a column whose collation main has since renamed or dropped is refused too.
A column that has landed so already is not mended, and detach still drops it: give it a collation of main's first.

**Tried afterwards.** Once main had renamed a collation, forks still landed other tables, a view, an index on the column and a rename of its table, also those that had landed such a column earlier. A new column with the replaced collation was a conflict.
