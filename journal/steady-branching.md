# Steady tests of branching

## Do the random trees depend on timing?

Reclaim can turn a landing into a conflict, and a conflict draws lots, so one seed can make several histories. `TestRandomTrees`' four seeds were run three ways.

| A discarded branch was reclaimed | Counts of merges, refusals and conflicts | Passed |
|---|---|---|
| In its own time | The same in each of two runs | Yes |
| Before the next step, with pruning | As in its own time | Yes |
| Not until the end | Other ones for seeds 2 and 3 | Yes |

At most 5% of their conflicts were only tolerated, where the test allows 20%. Seeds 5 to 28 passed too.

Another timing later [gave seed 2 a history that failed](bugs/rows-that-one-merge-chose-passed-for-halves.md). So the test now has a cluster of its own, in which reclaim is stopped, and runs to its end after every 40th step.
Two runs side by side then gave the same counts for each seed. Reclaim no longer races with this test's merges, as it does with the promise check's.

## Found by reading

None of these was seen to fail.

| Tests | Race | Now |
|---|---|---|
| Five that act while a merge or rebase is at a fault point | It stalled for 1 to 4 seconds, which could pass first. | It is held until the test releases it. |
| `TestAResetOutlivesItsCoordinator` | The manifest's leader joins a move after a quarter of a second, and could be the node that the fault point killed. | It reads through a node that has survived. |
| `TestWhatAResetStepsOverIsReclaimed` | A store that was slow to answer counted as empty. | It waits for a status with no error. |
