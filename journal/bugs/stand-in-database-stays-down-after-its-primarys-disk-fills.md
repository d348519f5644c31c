# The stand-in database stayed down after its primary's disk filled

**Showed.** A standby was promoted within a second, and then no server took clients for three minutes.

**Found by.** The checker.

**Cause.** The primary died as it began a segment of its log, so the standbys had part of a record. The promoted one cut that off. The others asked it for the next segment, which its log had not reached, and it admits no writer until one of them has caught up. A standby is copied afresh after 20 fruitless connections, but PostgreSQL 18.6 waits ten seconds in each.

**Fix.** A standby that is seen in that wait is copied afresh at once.

**Test.** `TestFailoverAfterATornRecord`

**Cost.** A query at each look at a standby.

**What did not work.** Making the log's directory read-only showed it in none of eight tries: the standbys had not yet been sent the first part. The test keeps the primary from opening the segment until they have. Having the primary switch segments was rejected, since a standby could then confirm a place in the log without having all before it.

**Tried afterwards.** Its test passed three times on PostgreSQL 18 and once on 15. No other fault was tried.
