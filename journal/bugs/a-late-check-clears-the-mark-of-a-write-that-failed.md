# A late check cleared the mark of a failed write-back

**How it showed.** Status listed nothing, and detach exited 0 with the old contents at the real key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A job that succeeded cleared the mark, even one that another node had set for a later version of main. Detach looked only at marks and intents.

**Fix.** A job clears a mark only if main still has the version that it loaded. Detach compares every path of main with the ledger, which also finds marks that 0.4.0 lost.

**Test.** `test/bugs/operating/A-a-late-check-clears-the-mark-of-a-write-that-failed`

**Cost.** Detach reads all of main's index once.
