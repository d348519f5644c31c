# A refresh left a table's collations, children, rules and policies as they were

**Seen.** Found by comparing a fork with main after 23 kinds of refresh. The fork sorted a column by its old collation, its catalogs lacked main's row security and policies, and it took writes to a table that had gained a rule. By reading, a new child by `INHERITS` was missed too.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The fork kept its storage for a column whose type was the same, and the rest is in no definition that a merge compares.

**Fix.** Another collation makes the refresh copy the table. `withMainsTraits` carries the rest. New rules are a conflict if the fork has written to the table, as triggers are.

**Test.** Four cases of `TestARefreshLeavesAForkWhole`.

**Cost.** The copy is a conflict if the fork has written to the table. A refresh still does not show `SET UNLOGGED` in the fork's catalogs.
