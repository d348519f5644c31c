# A node took writes on a backup's copy of the tree

**Showed.** A live node was restarted with the copy mounted. It acknowledged a write, which was gone once the right tree was back.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A copy has the same owner record as the store.

**Fix.** The live store has a record with a random name, which the ledger knows. It is replaced after each backup, and every ten minutes. A store that is copied or moved while the nodes are stopped has the latest, and is accepted.

**Test.** `test/bugs/operating/A-a-node-that-is-given-the-backups-copy-of-the-tree-takes-writes-and-loses-them`.

**Cost.** One more small read with each look at the owner record. A copy that is under ten minutes old, and not a backup's, can still pass.
