# A deferred unique constraint held up the writer that would free its value

**How it showed.** In a fork, one transaction took a value that was in use. Another could then not delete the row that had it, so the first failed at its commit.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** The write locked that row, to wait for whoever might be changing it.

**Fix.** The check does that instead (`unique.sql`).

**Test.** `sql/D-a-deferred-unique-constraint-holds-up-the-writer-that-would-free-its-value`, `deferred_unique_waits.sql`

**Cost.** None.
