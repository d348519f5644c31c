# Nodes that are put back by a moment lose an object and say nothing

**How it showed.** The only node's directory was put back to just before a put. It started, and served the old object.

**Cause.** Only the database witnesses how far the whole cluster has got, and it hears of that every few seconds. A write of a file or an object does not touch it.

**Still open.** No fix was tried. It would take a write to a store for each commit, and would only report the loss.

**Test.** `test/bugs/core/A-nodes-put-back-by-a-moment-lose-an-object-and-say-nothing`
