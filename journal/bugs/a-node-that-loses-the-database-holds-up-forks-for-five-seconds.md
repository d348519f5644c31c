# A node that loses the database holds up forks for five seconds

**Showed.** A fork took 4.7 s, where 3 s is promised.

**Cause.** The waits before a node counts the database as lost, and then stands aside, add up to five seconds.

**Open.** No fix has been built. Shorter waits could put healthy nodes out of service under load. The fix to try is to ask another node after the first late check.

**Test.** `test/bugs/core/D-a-node-that-loses-the-database-holds-up-forks-for-five-seconds`, which is expected to fail.
