# A cancelled sandbox command went on writing

**How it showed.** Commands that were cancelled in their first milliseconds wrote to the branch after its reset.

**Found by.** An independent test of the clients (a model's).

**Cause.** Only the outer `bwrap` was killed, and `--die-with-parent` does not hold while the inner one sets up. Nothing waited for the end.

**Fix.** The inner one, which `--info-fd` names, is killed. A cancellation, a timeout and a plain return all wait until its namespace is empty.

**Test.** `test/bugs/assorted/C-a-sandboxs-command-that-is-cancelled-as-it-starts-goes-on-writing` and `python/tests/test_stopping.py`.

**Cost.** A run returns a few milliseconds later.
