# Rare failures in the tests of whole clusters

**Problem.** Six whole runs in a row each failed a different test. At one failure in 20 to 100 runs, repeating a test finds little. So `test/operate`, `managed`, `realdb`, `online`, `attach`, `upgrade`
and their harness were read, with the code that they wait on. At each step the question was what a stall of a second would do.

## The failure in CI

`TestANodeThatStartsWithoutTheDatabaseIsGivenNothing` restarted a node, saw it up and standing aside, and then got no answer from `/readyz`.

The first guess was that a node joins the cluster before it serves its control port. It does, but the port is bound earlier still, so a request waits. The log had no line from the new process at all.
What status showed was the *old* process: one that stops says that it stands aside, and counts as up for two seconds more. With the restart left out altogether, the test failed with the same message.

The product is right, since status only gives what was last heard. To wait for `/readyz` would have hidden the fault, and the test could still have passed on the old process's word.
It now starts the node only once both others have missed it. Each wait also asks every node, since the next call may go to one that has not yet heard.

## Found by reading

| Test | Race | Now |
|---|---|---|
| `TestAttachWorkDetach` | Write-back could kill the only node before the write's own reply had left. | The node is held at that step, and killed after the reply. |
| `TestOnThreeNodes` | An S3 client has one door, which could be that of the node just killed. | It waits for every node. |
| `TestDetachLosesNoAcknowledgedWrite` | Seven refusals had to fit in a stall of 2 s. | The detach is held until they are over. |
| Ten tests of `test/online` | A write, even one of 5 MB, had to fit in a stall of 1 to 5 s. | The merge is held until it has been made. |
| `TestCoordinatorIsPaused`, on a managed main | The pause had to come within 2 s, and nothing waited for it to take effect. | The merge is held until every thread has stopped. |
| `TestOnMainsServerWithinTheOperatorsLimits` | A limit of 3 s on statements raced those on memory, locks and size. A session that was ended in the middle of `CREATE TABLE AS` also left nothing over the limit. | The limit on time has its own run of the node, and the rows go into a table that exists. |
| `TestForksCarryIt` | It counted copies, and a fork that tries again leaves a spare one for half a minute. | It waits for any spare to go. |
| `TestNodesComeAndGoUnderLoad` | `tine cluster wait` had 3 s in which to get an answer that may take one. | It has 10. |
| `TestStatusPageInABrowser` | A redraw between a mouse button's press and its release loses the click. | It checks that a button could be clicked, and presses Enter. |
| Any restart of `tine dev` | The claims on its ports ended with the first process, so another cluster could be given one. | The harness takes the claims over. |

Three were the product's: [a restart after a kill](bugs/tine-dev-does-not-start-while-a-killed-run-is-dying.md), [a reused process id](bugs/a-killed-servers-lock-names-another-process.md),
and [a fork that gave up too soon](bugs/a-fork-gives-a-closing-session-only-a-second.md).

**Wrong guess.** The first row was judged too unlikely to mend, since write-back syncs several files and the reply needs none. It then failed in the very next whole run. None of the other rows was seen to fail.

## Holding a fault point

A longer stall only makes a race rarer, and every run pays for all of it. So a fault point can now wait for as long as a file exists: `Cluster.Stall`. That is stricter too, since the step cannot have been passed.

## What still rests on time

Recovery ends a merge whose coordinator is silent for a second, and the next attempt builds its indexes again. A test that expects one build would then fail. The stand-in's primary is deposed after five seconds' silence.
Both are the product's own bounds, and were left.
