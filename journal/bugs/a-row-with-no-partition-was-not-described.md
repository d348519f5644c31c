# A row with no partition was not described

**How it showed.** In a fork, "no partition found" had no `DETAIL` or table, from which a program can learn which partition to make. It named the top table where PostgreSQL names a partition.

**Found by.** It was on the project's list of bugs with no case.

**Cause.** The generated write raised one fixed message.

**Fix.** It names the lowest partitioned table that holds the row, and shows that key (`views/routing.go`). A key with an expression is still not shown.

**Test.** `no_partition.sql`

**Cost.** None for a row that has a partition.
