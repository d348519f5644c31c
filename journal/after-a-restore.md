# What a restore cannot know

A restore takes back the nodes' state and all three stores. So nothing that happened after the backup is sure to have left a record, and a backup's copy of a store looks like the store itself.

| Problem | Chosen | Why nothing less | Price |
|---|---|---|---|
| [A revoked token worked again](bugs/a-restore-brought-back-a-revoked-token.md) | A restore revokes all tokens | A list of revocations would go back with whatever held it | The admin makes them again |
| [A backup's time named no state of the bucket](bugs/a-backups-time-named-no-state-of-the-bucket.md) | Hold the state over whole seconds of the bucket's clock | A sleep in the manual's script goes by the operator's clock | Two or three seconds of freeze |
| [A node took writes on a copy of the tree](bugs/a-node-took-writes-on-a-backups-copy-of-the-tree.md) | The live store has a pulse: a record whose name changes after each backup, and every ten minutes | A store's path or device would also refuse one that was rightly moved | A copy under ten minutes old that is not a backup's can pass |
| [An old node reclaimed a restored cluster's rows](bugs/an-old-node-reclaimed-a-restored-clusters-rows.md) | Each database records its cluster's number, which a restore changes | Both clusters have the same secret | A query for each new connection of a store. Those of an old node's SQL door do not check. |

The alternatives were reasoned about, and not built.
