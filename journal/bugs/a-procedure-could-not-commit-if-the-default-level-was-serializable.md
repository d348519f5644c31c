# A procedure could not commit if the default level was serializable

**How it showed.** In a fork, its `COMMIT` failed with `2D000`, as if the client had begun a block.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** The door opens a block of its own, to certify a serializable transaction before it commits.

**Fix.** The error is now a refusal, `0A000`, with a hint. It still does not work: each of its transactions would have to be lowered and certified from inside.

**Test.** `sql/D-a-procedure-cannot-commit-if-the-default-level-is-serializable`

**Cost.** None.
