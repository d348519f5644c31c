# A branch drew the same numbers again after a rebase

**How it showed.** It drew 1 from a sequence that it had made and landed, merged, rebased, and drew 1.

**Found by.** An independent review of the design (a model's).

**Cause.** A merge with no rows and no definitions skipped its transaction, and so its sequences.

**Fix.** A source that has a sequence of its own always has something to offer.

**Test.** `test/bugs/merges/B-a-rebase-makes-a-branch-draw-the-same-numbers-again`

**Cost.** One transaction in such a merge.
