# A refused merge started afresh for ever

**Showed.** A migration of 300,000 rows was merged by a client that repeated its call every 2 s. It had no answer after 110 s. An attempt began every 7 s, and each locked main's table.

**Found by.** Whoever traced the waits of the promise checks (a model).

**Cause.** Each attempt ended in a refusal, which was recorded only if its first caller was still there. The repeat that followed it saw only an abort, and began another.

**Fix.** The refusal is recorded whoever waits. See [the trace](../recovery-waits.md).

**Test.** `test/bugs/core/C-a-merge-that-is-refused-after-its-caller-has-timed-out-starts-afresh-for-ever`.

**Cost.** None.
