# Three nodes that were put back before the database had heard said nothing

**How it showed.** All three nodes' directories were put back to just before a put, of which the database had not heard. They started, and served the old object.

**Found by.** An independent test (a model's). It was a known issue.

**Cause.** No write waited for the note by which the database knows how far the nodes have got.

**Fix.** [Each now does](../witnessing-every-write.md), and the tree hears it while the database is silent. The nodes refuse to serve. The object is lost all the same.

**Cost.** A small commit in the database, which is not synced, for each batch of writes. That page has the figures.

**Test.** `test/bugs/core/A-three-nodes-put-back-before-the-database-has-heard-lose-an-object-and-say-nothing`, which now wants two refusals and no answer.
