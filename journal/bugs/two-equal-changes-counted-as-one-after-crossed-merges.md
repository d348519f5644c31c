# Two equal changes counted as one after crossed merges

**Showed.** One branch raised a stock from 10 to 11, and another edited the same row. Each took the other with `--combine`, and then sold one. The next merge landed 10, with no conflict, so a sale was lost. 0.5.0 does the same.

**Found by.** Asking whether [a rule that the promise check had loosened](../changed-checks-of-0.6.0.md) was right for a user.

**Cause.** The row has two bases, with 10 and 11. A column that both sides had as either base does counted as unchanged. That is right for 11 alone, and the two bases cannot tell which is the newer.

**Fix.** The merge also reads the base of the two bases. The column is unchanged only if one base changed it from that, the other did not, and both sides have the new value.
Making every such column a conflict would be simpler, but no row would join after a criss-cross, which is what `TestCrissCross` demands.

**Cost.** If that third version is not among those that the merge looks at, or has no such row, the merge cannot tell, and reports a conflict where it used to join. That can be so after a second criss-cross of one row, or if both sides inserted it.

**Test.** `TestCrissCross/two_equal_changes_do_not_count_as_one`
