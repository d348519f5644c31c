# A fork with its mirror failed once a later fork had missed it

**How it showed.** While its parent's host was down, a fork whose own host had all that it inherits was refused by a node through which a later fork of that parent had been tried.

**Found by.** The tester of [the fix that asks the fork's own host](a-fork-with-its-mirror-failed-while-its-parents-host-was-down.md).

**Cause.** Callers share one copy, which goes to the latest cut that any has wanted. When it failed, the host was asked only about that cut.

**Fix.** Each caller asks about its own.

**Test.** `test/bugs/core/D-a-fork-with-its-mirror-fails-once-a-later-fork-has-missed-it`.

**Cost.** While a home is down, one statement for each caller that waited, in place of one for all.

**Tried afterwards.** A tester killed the host of a parent with five forks at different cuts, and asked all five at once through each of three nodes. The one that had been opened answered rightly each time, the three later ones were refused, and all were right once the host was back. An earlier fork that had never been opened was refused too, as before the fix, when it failed on reading its sequences from the parent's host.
