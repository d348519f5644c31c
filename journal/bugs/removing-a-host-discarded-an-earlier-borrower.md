# Removing a host discarded an earlier borrower that had nothing of it

**How it showed.** A branch took a table from a sibling, which only later took one from another host. Removing that host with `--discard` discarded the first too.

**Found by.** The tester of [the fix for earlier forks](removing-a-host-discarded-a-fork-that-had-nothing-of-it.md).

**Cause.** A loan from any branch that had ever borrowed from the host counted as a loan from the host.

**Fix.** Whoever takes a loan takes its lender's earlier loans with it. So only a loan from a branch that has needed the host from its start counts.

**Test.** `test/bugs/core/A-removing-a-host-discards-an-earlier-borrower-that-has-nothing-of-it`.

**Cost.** None.

**Tried afterwards.** In one run, the earlier borrower and its fork kept their table, type and sequence through the removal and a restart, and landed in main. A branch that had merged the sibling again, and one that had merged that branch, were discarded.

**Tried afterwards.** After the loan, the lender gave its tables columns of the departing host's enum. The earlier borrower and its fork kept their tables and rows, and the borrower merged into main. Branches that took the change again, through a refreshed fork or through a child's merge, were discarded.
