# What a restore cannot know

A restore takes back the nodes' state and all three stores. So nothing that happened after the backup is sure to have left a record, and a backup's copy of a store looks like the store itself.

| Problem | Chosen | Why nothing less | Price |
|---|---|---|---|
| [A revoked token worked again](bugs/a-restore-brought-back-a-revoked-token.md) | A restore revokes all tokens | A list of revocations would go back with whatever held it | The admin makes them again |
| [A backup's time named no state of the bucket](bugs/a-backups-time-named-no-state-of-the-bucket.md) | Hold the state over whole seconds of the bucket's clock | A sleep in the manual's script goes by the operator's clock | Two or three seconds of freeze |
| [A node took writes on a copy of the tree](bugs/a-node-took-writes-on-a-backups-copy-of-the-tree.md) | The live store has a pulse: a record whose name changes after each backup, and [as below](#when-the-pulse-beats) | A store's path or device would also refuse one that was rightly moved | A record is made and removed every two seconds while a store is written |
| [An old node reclaimed a restored cluster's rows](bugs/an-old-node-reclaimed-a-restored-clusters-rows.md) | Each database records its cluster's number, which a restore changes | Both clusters have the same secret | A query for each new connection of a store. An old node [stops](bugs/an-old-node-went-on-answering-after-a-restore.md) once it has met the database. Until then it cannot tell a restore from an outage, through which it must serve files. |

The alternatives were reasoned about, and not built.

## When the pulse beats

At first it beat every ten minutes, so [a younger copy passed](bugs/a-node-took-writes-on-a-recent-copy.md).

| Option | Verdict |
|---|---|
| A beat before each write is acknowledged | Exact, but it adds two calls to the store and a commit to every upload. Not built. |
| A shorter period alone | Fills an idle versioned bucket with delete markers, and one node of three can still be given a fresh copy. Not built. |
| A newcomer beats, and so outdates the other copy | It would take the cluster to its own store, right or wrong. Kept only for when no other node can answer. |
| A newcomer asks any other node to beat, and must find that pulse | Built, and failed its case: the node on the copy had already beaten there by itself. |
| **The same, but only a node that has passed this test beats, and each takes it as it starts** | Chosen, with a beat two seconds after any write, and one as a node stops |

An idle bucket should hold only its owner record, so a new store gets its first pulse with its first write. Any node could make that one, and a tester had the node on the copy do so. Now only one that has run for longer than the asker does.

What is left needs all nodes to crash. A copy then passes if it has the last pulse, and so all but the writes since. It is in effect a moved store, and the original is refused.
