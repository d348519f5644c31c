# A rebase gave objects a new time

**How it showed.** `aws s3 sync` then left out an edit of the same size.

**Found by.** An independent test of the clients (a model's).

**Cause.** Whatever landed got the time of landing, also in a rebase.

**Fix.** A rebase keeps the branch's entry for all that main has not changed, even if it has landed there: [a file keeps its identity](../a-file-keeps-its-identity.md).

**Test.** `test/bugs/files/B-a-rebase-gives-objects-a-new-time-so-s3-sync-leaves-out-an-edit`, `test/bugs/files/B-a-rebase-changes-numbers-and-times-that-main-has-not-touched`

**Cost.** See that entry.
