# Forks that waited for one table held up all others

**Showed.** Main held a table in a migration, and 240 forks that had each changed its schema read it. Another fork's insert into another table had no answer in 25 s. With 48, a login to main took 9 s.

**Found by.** An independent test (a model's).

**Cause.** Each fork had views to build, and repeated an attempt of 100 ms with no pause. Those took all eight of the node's own connections. Each also kept the backend on which it had confirmed its schema, until the pool had no more.

**Fix.** A node repeats one attempt at a time, and the 100 ms are shared among all that wait. A session gives its backend up first, if it has nothing there.

**Test.** `test/bugs/scale/D-migrated-forks-that-wait-for-one-locked-table-hold-up-mains-logins-and-all-merges`. The insert now takes 0.1 s.

**Cost.** None without such a lock. A session that has written in its transaction still keeps its backend, within the share of open transactions.
