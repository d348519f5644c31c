# A fork's index took minutes to build

**How it showed.** `CREATE UNIQUE INDEX` on 40,000 rows took 2 to 5 s on most forks, and 37 to 156 s on some.

**Found by.** The promise check, in runs 83 to 85.

**Cause.** The first guess was that each of the client's timeouts began the build again. It did not: the server's log had one call of 83 s, which the repeats joined.
A fill copies the rows of main's history that the entries lack, and the entries have no index of their keys. After a load, the history's statistics say that every row was absent. So the planner expected one row, and compared each of thousands with every entry.
A first test counted scans of the entries, and passed: the planner had materialized them.

**Fix.** That procedure runs with nested loops off.

**Test.** `TestAFillsWorkGrowsWithItsRowsWhateverTheStatisticsSay`, in which the old plan made 3.4 million comparisons for 1,000 old rows.

**Cost.** None.
