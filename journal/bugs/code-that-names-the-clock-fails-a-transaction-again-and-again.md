# Code that named the clock failed a transaction again and again

**How it showed.** On a crowded node, a transaction that read and then ran any function failed with `40001` if a function of the schema had `'now'`, and so did its repeat. `json_build_object('today', …)` was enough too.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The repeat gave up its connection just as the first had. All the clock's words counted as `'now'`.

**Fix.** A session that has run such code keeps its connection in later transactions. `'today'` and its kin fail only if the day may have changed.

**Test.** `TestCodeThatNamesTheClockFailsNoTransactionTwice` in `internal/door/sql`.

**Cost.** Such sessions hold more connections. Each can still fail once.
