# A node that joins a busy shard

## The problem

A node that joined just after an attach of 11.5 million paths copied main's shard three times, in 271 s, where one copy took about 70. Raft's log was all in memory, so a leader kept at most 192 MiB of it for a follower.
If more was written during a copy, the copy was useless when it arrived.

## The ways

Only the last was built.

| Way | Against it |
|---|---|
| Keep more in memory | The node's budget, for each shard that it leads. |
| Hold writers back during a copy | A join would stall main. |
| Send table files, to copy faster | Some rate of writes still outruns it. |
| **Leave those entries in the log's own store, and read them from there** | The leader's loop reads its disk while that follower catches up. |

They are on disk already, so nothing more is written. They may take four times the room of the shard itself, after which another copy costs less. A restart forgets them.

In `TestANodeThatJoinsABusyGroupCopiesItOnce`, six times the log's limit is written while the joiner loads its copy. It needed two copies in each of 3 runs without the change, and one in each of 35 with it. The large case was not run again.

A second reader saw that test fail in 22 of 132 runs. The leader kept its log only for nodes whose beacon it had heard, and a new node's first may take 0.8 s.
A follower that has just answered, or is being sent a snapshot, now counts too. None of 150 runs failed.
