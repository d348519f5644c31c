# A crash lost what a fork's view wrote

**Showed.** In a fork, a `SELECT` read a view whose function wrote a row and turned `synchronous_commit` off. It was acknowledged, and a crash lost the row.

**Found by.** An independent test of [the fix for main](a-crash-lost-commits-inside-which-unknown-code-ran.md) (a model's).

**Cause.** A fork's statement counted as a write only if its own text called a volatile function.

**Fix.** As on main, a transaction that ran any of the user's code is [asked whether it wrote](../commits-that-do-not-wait.md).

**Test.** `sql/A-a-crash-loses-what-a-forks-view-wrote-with-synchronous-commit-off`.

**Cost.** One more statement, in the same batch, in a fork's transaction that only reads and uses a view or function.
