# `git status` in the branch refused a sync

**How it showed.** A checkout had synced a commit. Somebody ran `git status` in a mount, and the checkout's next commit was refused for a conflict at `.git/index`.

**Found by.** An independent test (a model's).

**Cause.** A sync knew a refreshed index only in its own directory.

**Fix.** The branch's index is no conflict if it stages what it did.

**Cost.** One more read of that index, when it would have been a conflict.

**Test.** `D-a-sync-is-refused-once-git-status-has-run-in-the-branch`.
