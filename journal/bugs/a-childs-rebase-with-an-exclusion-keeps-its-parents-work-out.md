# A child's rebase with an exclusion kept its parent's work out of main

**How it showed.** The child landed, and a merge of the parent then succeeded and brought nothing.

**Found by.** An independent test of merges (a model's).

**Cause.** The heir's receipts said that it had been offered all of the parent, and passed that on to main.

**Fix.** A rebase that leaves anything out gives receipts as a merge with `--since` does, which withhold nothing.

**Test.** `test/bugs/merges/B-a-childs-rebase-with-an-exclusion-keeps-its-parents-work-out-of-main`

**Cost.** None.
