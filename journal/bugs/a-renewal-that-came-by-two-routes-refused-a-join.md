# A renewal that came by two routes refused a join

**Showed.** A child deleted a row, inserted another and landed in its parent. Both edited the new row. Once a third branch had taken the parent, `--combine` refused the child: "another has taken its place".

**Found by.** [The promise check](../promise-checks.md#run-48). `TestRandomTrees` had met it too, and had been given an excuse for it.

**Cause.** A copy of a mark has the date of the version that brought it, here the parent's edit, which the child had not seen. Under `--since` the child's own mark counted as well.

**Fix.** Records pass on each row's [birth](../rows-and-their-keys.md#births). No mark refuses a join if both sides have the base's row.

**Test.** `merges/D-combine-refuses-a-row-whose-renewal-both-sides-have-by-different-routes`, and `TestRandomTrees` without that excuse, whose seed 4 fails if births overrule no mark.

**Cost.** Two optional fields in a row's record, and one more look-up for each row that a merge offers.
