# A merge passed main's event triggers

**Showed.** A table that main's trigger would have secured landed open.

**Found by.** An independent test of migrations (a model's).

**Cause.** A merge silences triggers because they ran in the branch. Event triggers did not.

**Fix.** Each that would have fired is a conflict, which ours settles.

**Test.** `test/bugs/rights/A-a-merged-table-misses-the-row-security-that-mains-event-trigger-gives`, `test/bugs/rights/A-a-merge-guesses-an-owner-or-passes-what-secures-a-table`.

**Cost.** A main with such a trigger needs a choice for each merge that it matches.
