# `DROP DATABASE` took a silent node for empty

**How it showed.** While a node was stalled for a few seconds, a drop without `FORCE` through another destroyed a database in which one of its sessions had an open transaction.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** No answer in three seconds counted as no sessions.

**Fix.** A node that gives no answer counts as having sessions, unless its machine refuses the connection or it has been silent for 15 s. By then the database has rolled back a frozen node's transactions.

**Test.** `test/bugs/assorted/A-drop-database-takes-a-silent-node-for-empty`

**Cost.** For those 15 s, drops fail with `55006`. A node that is cut off from its peers for longer, but not from the database, still loses its sessions to a drop; that was not tried.
