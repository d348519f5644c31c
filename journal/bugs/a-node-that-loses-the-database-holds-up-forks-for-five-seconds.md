# A node that loses the database held up forks for five seconds

**Showed.** A fork took 4.7 s, where 3 s is promised.

**Found by.** The promise check.

**Cause.** The waits before a node counts the database as lost, and then stands aside, add up to five seconds. They are long because a timeout cannot tell a broken route from a slow database.

**Fix.** Those waits stand, and there is a quicker way that needs evidence. Once its check is 0.75 s late, a node asks the others to connect. It stands aside if one does, it then fails to for a second
plus three times what the other took, another connects again, and its own check is still unanswered. No lease or fence is involved. The fork took 2.2 s, at a load of 87.

Shortening the old waits was not tried: they compare beacons, so a node that was slow to report an outage would have put the others out of service.

**Test.** `TestOnlyANodeThatIsMuchWorseOffIsCutOff`, on a simulated clock, and `test/bugs/core/D-a-node-that-loses-the-database-holds-up-forks-for-five-seconds`.

**Cost.** Four checks of the database a second, not two. While the database is silent, each node makes a few more attempts to connect.

**Tried afterwards.** No node stood aside in 20 pauses of nodes or of the whole database, for up to 6 s, nor in a minute of pgbench at a load that reached 190.
