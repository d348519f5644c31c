# Two consensus tests blamed Raft for their own faults

**How it showed.** On crowded cores, `TestASlowCopyTakesNoMoreThanItCanHold` once read 2 from a counter that it had added to once. While that was hunted, `TestLinearizableUnderFaults` once lost an acknowledged add, in a run that cut every node's power.

**Cause of the first.** It added through a `LeaderMethod`, which runs again after an election. With one follower stuck, any silence of the other for 350 ms deposes the leader. Crowding alone did not bring that about again in 200 runs.
Cutting that link did, twice in two runs: the handler ran twice, and the leader's copy had 2 as well.

**Cause of the second.** `Crash` copies each disk and then stops the host. In between, the leader could finish a sync that the copy lacked, count itself, and answer a client in its own process.

**Fix.** Each run of the handler adds to a counter of its own, and the slow copy must have exactly 1 in all 120, where one was checked before. The load does not hear a host that has lost power. With clients that hardly pause,
7 of 8 clusters lost an add within about 110 power cuts each before that change, and none of 24 in 2,767 cuts after it.
