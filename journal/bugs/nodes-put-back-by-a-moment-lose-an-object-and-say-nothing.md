# Nodes that are put back by a moment lose an object and say nothing

**How it showed.** The only node's directory was put back to just before a put. It started, and served the old object.

**Cause.** Only the database witnesses how far the whole cluster has got, and it hears of that every few seconds. A write of a file or an object does not touch it.

**Still open.** No check at start-up alone can find it. The put leaves a blob that the node's state does not know, and so does a crash between storing a blob and committing it, after which the node must start.
The directory and the stores are the same in both cases, and only the client knows which it was. A delete or a rename leaves no blob at all.
Refusing a directory whose inodes have changed would pass the script, which copies it, but would miss a real snapshot of a disk.

What is left to try is a witness outside the nodes: after a shard commits, and before it acknowledges, record its log index in the database or a store, and refuse to start behind that.
It adds a durable round trip to every write of a file or an object, makes those writes depend on the witness, and reports the loss without undoing it. No code was written.

**Test.** `test/bugs/core/A-nodes-put-back-by-a-moment-lose-an-object-and-say-nothing`
