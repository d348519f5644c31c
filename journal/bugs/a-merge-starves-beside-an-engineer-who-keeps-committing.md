# A merge starved beside an engineer who kept committing

**Showed.** Once, on a machine under a load of about 100, one merge of `TestWinnersLandWhileAnEngineerCommits` had not landed after four minutes.

**Found by.** Whoever fixed the landing of rows, in a run of the tests.

**Cause.** A merge that saw git's lock gave up, and began again up to half a second later. It lands only from a run of its transaction during which git writes nothing, and takes a turn only after three such runs have conflicted.
So if a run outlasts the gap between two git commands, it must find the lock free four times in a row. The dump of that one run fits this, but has no count of attempts. A hook that sleeps for a second brings the same about on any machine.

**Fix.** The transaction watches the lock, and runs in a turn as soon as it is gone (`index/obstacle.go`). After two seconds the merge begins again, as before.

**Test.** `TestAMergeLandsBetweenTwoCommitsThatHoldTheLockForLong`. It had not landed after 90 s, and now takes 4 s in all.

**Cost.** A merge that has met a lock holds the target's writers of files and objects while it stages, for a second and three times its own run at most. While it waits, it reads one key every 3 ms, and keeps its place in the queue.

**What failed.** The first test did not show it again: on a calmer machine its merges took one to seven attempts.

**Tried afterwards.** It held. Two merges waited for a lock that main kept for four seconds while it wrote other files. Both landed, the files were there, and `git fsck` was clean. A lock that stayed was a conflict after ten seconds.
