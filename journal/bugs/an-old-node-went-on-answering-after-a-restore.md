# An old node went on answering after a restore

**Showed.** A hung node woke after its cluster had been restored elsewhere. It served an outdated object, acknowledged a deletion, and said that it was ready. New SQL sessions were refused.

**Found by.** Whoever made the first fix of this kind (a model), by reading.

**Cause.** The database refused it, but it took that for any outage, and served all that needs no store.

**Fix.** A node that main's database refuses for that reason exits.

**Test.** `test/bugs/operating/B-an-old-node-that-wakes-after-a-restore-still-answers`.

**Cost.** None. It still answers until it has met the database, which it tries each second.
