# A rewritten table with a `NOT VALID` constraint could not land

**How it showed.** The merge was refused for an old row of main's that broke the check.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The table is emptied and its rows land again, as new writes, which such a constraint does hold.

**Fix.** Those checks and foreign keys are dropped before the rows, and added again after them.

**Test.** `TestMigrationsOfSeveralSteps`, the case of old rows that break a constraint.

**Cost.** An unproven `NOT NULL` of PostgreSQL 18 is not treated so.
