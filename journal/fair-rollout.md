# A benchmark that real clients would recognise

## The problem

The standard rollout cost 708 ms of CPU at 0.5.0, and real rollouts cost their servers many times that. Each fast path had been built against the one benchmark, and each
covers just what it does: text results, one statement for a transaction, lookups that the door can compose, and data that Tine itself had packed. Turning on binary results and
transactions alone took it from 643 to 1,156 ms. A gain on the standard rollout had stopped saying anything about users.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Change the standard rollout, or add one? | | Add. The standard one is how commits compare. `--fair` changes only how the calls are made, so the same model checks every answer. |
| How long is a transaction? | One write with a fixed number of reads; a whole turn; a random length | One to five statements, begun by a write. A fixed shape would invite a fast path for that shape. |
| What if one fails? | Count the rollout as failed; repeat it | Repeat it, as applications do, and count the retry. Its writes are kept in a form that is right even if the lost commit took effect, and a new order keeps the id that it first drew, so the model need not go back. |
| How to have attached data? | Load through Tine, detach and attach again; load the plain stores | Load the plain stores. It is quicker, and the stores are what a customer's would be. |
| Slow stores always? | | No. The slow tree is a FUSE layer, whose own crossings would be charged to the nodes. It is for waits and counts of calls, and the plain run is for CPU. |
| 64 clients on main | 64 writers, each with a track in the model; eight writers on eight connections each | The second. What costs is a backend's change of client, and the rate and the checks stay the standard's. |

## What went wrong

- The first version counted no CPU for the relay. It looked for a relay of its own program, and one relay serves every copy of the program on a machine.
- Counts of calls taken at the run's end showed 11 deleted keys for 53 puts. Blobs are deleted after their branches, so the script waits before it counts.
- The standard burst timed its forks in the process that also ran 8,192 clients, so its p99 was mostly that process's queue. A second process now makes and times the calls.
  Figures of the burst from before this change do not compare with later ones.

## The agent's rollout

It has no model. Its check is that private copies print the same, down to the id of the last commit.

| Question | Chosen, and why |
|---|---|
| Which repository? | Source that the tests already install, so that the script fetches nothing. Python imports Django from the tree, and the build cache is in it, since that is what makes a mount's lookups and reads matter. |
| Let siblings run free? | No. They take each step together, or the servers' CPU could not be put down to a step. That makes the slowest sibling's total a little worse than a free run's, on both sides. |
| Checkpoints on private copies | A copy of the layer, the database and the objects. That is the honest equivalent and it is slow, so it flatters Tine. The total is also given without it. |

[Performance](../docs/performance.md) has the figures.
