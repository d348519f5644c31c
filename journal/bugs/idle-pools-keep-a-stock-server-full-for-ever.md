# Idle pools kept a stock server full for ever

**How it showed.** In a run of the promise check with PostgreSQL's default of 100 connections, main's server refused all new ones for eleven minutes, also after the load had stopped. Forks, merges and direct clients failed.

**Found by.** The tester of the core.

**Cause.** Three nodes' default pools exceed 100. The doors never closed a connection within a pool's size, and took each slot that the nodes' other pools gave up.

**Fix.** A door closes a connection after 20 s out of use, as the other pools do.
Nothing reserves slots for a node's own work, so that can still fail for as long as clients keep such a server full.

**Test.** `test/bugs/core/C-idle-pools-keep-a-stock-server-full-for-ever` looks for the cause, since the tester's script met the full server in only two runs of five. That script passed once after the fix.

**Cost.** The first statement after 20 s of quiet opens a connection, and plans afresh.

**Tried afterwards.** Sessions of main and of a fork rested for 24 s. They kept their settings, computed ones too, advisory locks, `LISTEN`, temporary objects, prepared statements, seed and role.
But the fix had broken `currval` and `lastval` on main, which only the connection knows: they failed after the rest, with no other client about.
A connection now stays while the last session of main to use it, or to write on it, is connected, and the case checks that too. So clients that rest on main can still hold `pool_size` connections on each node.
By default that is 96 on three nodes, so an application's own resting pool can still keep a stock server full, for as long as it stays connected.

**Second reading.** That version of the case was weaker: its new `CREATE TABLE` had main's connections replaced at once, so it passed with a build that never lets go of a departed session's. It now waits that out, and demands that both pools hold some first. It fails with that build, and with one that keeps none for a resting session.
