# Only half of a declined change of key travelled back

**How it showed.** A fork changed a row's key to one that main had filled, and its merge took theirs for both halves. Once the fork took main, it had the row under neither key. If main had edited the row, the fork had it under both.

**Found by.** An independent test (a model's).

**Cause.** The contested half was recorded as a choice, which a later merge brings back. The other counted as excluded, which none does.

**Fix.** A key that is left out, and may be the other half of a recorded choice, is recorded as one too.

**Cost.** One query or more for a table with such a choice.

**Test.** `B-a-fork-loses-a-row-whose-change-of-key-main-has-declined`, `TestBothHalvesOfADeclinedChangeOfKeyTravelBack`.
