# A `with` block discarded another's fork

**How it showed.** A worker overran its fork's time to live, and the job began again under the same name. The first worker's block then discarded the second's fork.

**Found by.** An independent test of the connectors (a model's).

**Cause.** A Python `Branch` made every call by name. So it could also merge, reset or mount the other.

**Fix.** Its calls say which id they mean, and the manifest checks that as it applies them. The commands that it runs check it too.

**Test.** `test/bugs/assorted/A-a-with-block-discards-anothers-fork-that-has-taken-its-name` and `python/tests/test_stopping.py`.

**Cost.** A field in eight calls, which a node of 0.6.0 refuses.

**Tried afterwards.** A reader found three calls that still went by name: the queue's snapshot of its winner, `usage` and `losses`. They are mended, with `A-a-queue-lands-anothers-fork-that-has-taken-the-winners-name` and `D-an-old-branchs-usage-and-losses-are-those-of-anothers-fork`.
