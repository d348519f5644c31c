# A branch cannot make a partial index whose function executes text (open)

**How it showed.** `CREATE INDEX … WHERE f(a)` is refused if `f` has an `EXECUTE`. It passed before [the fix](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md) that computes conditions.

**Found by.** The tester of the fix to indexes on functions.

**Cause.** By reading, the step that computes the condition is not repeated once a text has been translated.

**Fix.** None. The earlier fix stays, since its bug was a wrong answer and this one is a refusal.

**Test.** `test/bugs/merges/D-a-branch-cannot-make-a-partial-index-whose-function-executes-text`, marked as open.

**Cost.** None.
