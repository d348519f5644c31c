# Waits on an overloaded machine in runs 16 and 17

**Showed.** Two `hang` and five `time` breaches of [the promise check](../promise-checks.md), at a load of 240 to 365 on 32 cores. No answer was wrong.

**Found by.** The tester of the core. Whoever fixed a key's spelling read the logs; nothing was replayed.

**Cause.** Times are from the fault.

| Run | Breach | What the logs show |
|---|---|---|
| 16 | A refresh of 77 s | It spanned a pause of main's primary, with a failover, and a node's restart. Refreshes then took 10 to 12 s to stage. Three rounds of them ended, the second at the instant of the restart. |
| 16 | A refresh of 87 s | It spanned an emptied node, a killed node and a killed standby. Refreshes took 10 to 20 s to stage. One was aborted after 19 s with every node up, and the next, which began at once, landed after 14 s. |
| 16 | Restart: a fork took 6.8 s | Leadership was handed over in 60 ms. Recovery ended eight merges in the next 7 s. With no fault, just afterwards, the same probe took 6.8 and 9.4 s. |
| 16 | Empty disk: files 3.1 s | New leaders after 1.4 to 1.8 s. With no fault, half a minute before, the same probe took up to 4.5 s. |
| 16 | Kill: files 4.9 s, objects 3.0 s | New leaders after 2.1, 2.2 and 3.6 s, where an election is meant to start within 1.4 s. |
| 17 | Ambush: rows 3.6 s, objects 3.2 s | New leaders after 1.6 s. The clients' connections to the node were dropped after 2.2 to 2.3 s, and the repeated calls took 0.8 to 1.4 s. |
| 17 | No database: a fork took 3.7 s | The node stood aside after 2.4 s, two of its merges were ended after 2.9 s, and the fork returned 0.8 s later. |

So in the five `time` breaches the load added to, or exceeded, what it takes to notice a fault. No call was stuck.

The hangs owe something to the design as well. An attempt that is interrupted starts again from nothing, and recovery ends one whose coordinator takes over a second to answer once.
Whether that is what ended the attempts that no fault met is not known: the log gives neither recovery's reason nor a slow merge's target, so attempts were matched to calls by their times.

**Fix.** None. Suspecting a coordinator later would lengthen the waits after a real fault, which have a bound of 3 s.

**Test.** None beyond the promise check.

**Wrong guess.** That the fork in the last row waited for a third merge of that node, which was ended after 5.1 s. The record's clock had been aligned wrongly by 1.4 s.
