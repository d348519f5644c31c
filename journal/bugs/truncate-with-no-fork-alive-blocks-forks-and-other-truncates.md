# With no fork alive, one TRUNCATE blocked all others

**How it showed.** The second waited for the first's transaction.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A statement that keeps nothing took the gate on cuts exclusively.

**Fix.** The gate is a view, which cuts and such statements lock in two modes that exclude only each other.

**Test.** `test/bugs/main/C-truncate-with-no-fork-alive-blocks-forks-and-other-truncates`

**Cost.** A first fork still waits for such a transaction, since nothing was kept for it.
