# A node that came back ended a sound node's sessions

**How it showed.** With stock limits, 0.7 s after a mute node was healed, nine backends of a row host were ended at once. An idle session at another node got `57P01`.

**Found by.** The promise check, in run 63.

**Cause.** By the logs and by reading; it was not repeated. A node that finds a server full ends the backends of silent peers, if it hears most of the cluster. One that has been cut off hears its peers again one at a time, so for a moment the last looks failed.

**Fix.** Only peers that have been heard for two seconds count towards that majority.

**Test.** `TestANodeThatHasJustComeBackTakesNoOtherForFailed`, of the rule alone.

**Cost.** If a node fails just as another returns, its backends on a full server are ended up to two seconds later.
