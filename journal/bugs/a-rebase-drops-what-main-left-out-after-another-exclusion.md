# A rebase dropped what main had left out, after another exclusion

**How it showed.** A branch had left out one part of some work, and main another. A plain rebase dropped the second part.

**Found by.** An independent record of clients' requests (a model's).

**Cause.** Receipts say only that some of a stretch was declined. Where both said so, the two were taken to lack the same.

**Fix.** They are so taken only if one has its receipt from the other.

**Test.** `test/bugs/merges/A-a-rebase-drops-what-main-left-out-if-an-earlier-one-excluded-something-else`, `test/bugs/merges/A-a-rebase-drops-a-siblings-work-of-which-main-left-out-another-part`

**Cost.** A branch that passed an exclusion to main under 0.6.0 needs `--drop-left-out` once.
