# A paused fork kept a cut that a failover had lost

**Showed.** Only by reading, and the whole history was not staged. A node takes a fork's cut, and is paused. The primary dies, and a standby that lacks the cut's marker is promoted and admitted. The node wakes before the next horizon, and the manifest takes a cut whose transaction ids the new primary gives out again.

**Found by.** Reading, when the witness got [its fence](../witness.md#the-fence).

**Cause.** Nothing but the manifest knew of a cut, and the manifest does not know which server process is the admitted one.

**Fix.** Where commits need a witness, so does a cut, before anybody has it. Its marker is its own testimony, so it takes no second commit. Either the standby is refused for lacking it, or the testimony is, and the fork fails.
To record admissions in the manifest would have cost a fork nothing, but every cut would have had to name its server process, in every format that holds one.

**Test.** `TestACutIsWitnessedBeforeAnybodyHasIt`.

**Cost.** With synchronous standbys, or on a managed main, a cut waits for one more Raft write, which concurrent cuts and commits share. It was not timed. A branch with hidden forks waits for a second marker too.
