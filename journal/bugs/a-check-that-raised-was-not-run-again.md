# A check that raised over another winner was not run again

**How it showed.** In the Python queue, a check raised because of a bad winner ahead, and the good winner failed for good.

**Found by.** The tester of the clients and connectors.

**Cause.** The exception left before the trial's guesses were judged.

**Fix.** It is raised only if they prove right.

**Test.** `test/bugs/assorted/D-a-check-that-raises-over-another-winner-is-not-run-again`.

**Cost.** Such an exception waits for the winners ahead.

**Tried afterwards.** Two rounds of six winners at once, whose checks passed, failed or raised by what the trial held, landed exactly the good ones, and raised only for those at fault. In `AsyncQueue`, cancelling a winner whose exception was waiting returned at once, and the one behind it was checked again and landed. No trial was left.
