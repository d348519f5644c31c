# A deep rebase stopped the manifest

**Showed.** The rebase of a fork 5,000 deep held up another's fork for 22 s on a loaded machine, and took the node past its memory.

**Found by.** An independent test (a model's).

**Cause.** Its heir gets a receipt for each ancestor, and each receipt lists its own ancestors and searches the lineage. All that is one command of the manifest.

**Fix.** Only a refusal: a rebase takes a branch of at most 2,000 forks. A merge still gives such receipts, at about a tenth of the time.

**Test.** `test/bugs/scale/C-a-rebase-of-a-deep-fork-*`.

**Cost.** A deeper branch must be merged instead.
