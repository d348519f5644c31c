# A choice counted another table as left out

- **Seen.** After a merge with a choice over one row, a merge back was refused over a table that the fork had never written. No release had this.
- **Cause.** With any choice, each written table that had no landing became a gap. One needs none if the source only holds a copy of main's, which main has rewritten since.
- **Fix.** A table that brings no rows and no rewrite is no gap.
- **Test.** `test/bugs/merges/D-a-choice-counts-another-table-as-left-out`
- **Cost.** None.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.
