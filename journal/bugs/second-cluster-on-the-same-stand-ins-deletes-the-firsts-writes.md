# A second cluster on the same stand-ins deletes the first's writes

**How it showed.** It started, and within seconds an object that the first had acknowledged could not be read.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A cluster deletes the blobs that it does not know. Owner records were only in stores with real paths.

**Fix.** A cluster marks each set with two blobs whose IDs come from its secret, and which reclaim's lists leave out. It lists the marks, puts a bid, lists again, and puts a deed.
Any two quorums meet, so of two clusters at least one sees the other. A node that finds another's mark stops, and a node deletes nothing before it has found or put its deed.

**What failed.** The bug was first left open in the belief that a mark needs a conditional put. Refusing a set that has blobs, as `tine attach` does, misses a first cluster that has yet to write.

**Cost.** One read of each set when a node starts, for which it waits two seconds at most. Two clusters that first start at the same moment may both be refused. Starting over needs empty stand-ins.

**Not covered.** A restored cluster has the secret of the one that was backed up, so the marks do not tell those two apart. A cluster of 0.4.0 has no mark until it is upgraded.
The refusal comes after Tine is installed in the second cluster's database. A node whose stand-ins are slow to answer may write to them before it is refused.

**Test.** `test/bugs/operating/A-second-cluster-on-the-same-stand-ins-deletes-the-firsts-writes`; `TestASetBelongsToOneCluster` and `TestOfClustersThatClaimASetAtOnceAtMostOneGetsIt` in `internal/standin/blobs`.
