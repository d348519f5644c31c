# A detach deleted the only copy of a path that was removed outside

**Showed.** Main wrote a file, and something removed its real path. Main still read it from `.tine/`, which the detach then emptied.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The detach compared main with the ledger, and never the ledger with the store.

**Fix.** It walks the store, and stops at a path that lacks contents which main can still read.

**Test.** `test/bugs/operating/A-detach-deletes-the-only-copy-of-a-file-whose-real-path-was-removed`, `test/bugs/operating/B-detach-drops-mains-link-and-empty-file-that-were-removed-outside`.

**Cost.** A detach lists both stores once.
