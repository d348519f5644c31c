# A second cluster on the same stores deleted the first's writes

**How it showed.** The second attach exited 0, and its collector deleted blobs that the first had acknowledged.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Attach looked only for blobs, and once. Each cluster had a marker of its own under a random name.

**Fix.** Each store has one record, `.tine/owner`, made exclusively. It names the store and the cluster, whose number a restore changes. It is read before each deletion. An upgraded cluster makes it if it finds its old marker. A restored one leaves `.tine/claim` for eight seconds, and takes the store only if no running owner has removed that.

**Test.** `test/bugs/operating/A-second-cluster-on-the-same-stores-deletes-the-firsts-writes`; `TestRestoredClusterTakesOnlyAStoreThatNobodyDefends`

**Cost.** A read before each batch of deletions, two reads of each store every two seconds on each node, and eight seconds at a restore. Stand-ins have no record.
