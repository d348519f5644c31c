# A database that has lost something

## The problem

A node refuses a server that lacks the manifest's latest cut. Three losses got past that.

| Loss | Was | Is |
|---|---|---|
| A crash empties unlogged tables, and fires no trigger | A snapshot showed only the rows in the history | The table gets new side tables, and the old ones refuse |
| Main and the manifest are restored, and a row host is not | The host's snapshot covered new cuts, whose transaction ids had been used before, and it served the lost rows | Main records each pull, and must vouch for the host after each cut |
| Commits since the last cut | Unnoticed | A new timeline is refused unless commits waited for a standby and had a witness, and recovery ran to the end |

## Unlogged tables

Refusing them outright would stop Rails' test databases, which are often all unlogged. Copying them at attach would defeat their purpose. So they are read as usual until a crash, which Tine
notices as the emptying of an unlogged table of its own. No connection survives a crash, so new ones check. The pools that end prepared merges do not, since such a merge can hold the very lock that the repair needs.

The first version marked the replacement side tables as lost too, because the hook for DDL that runs before any node is back also ran during the repair.

## Row hosts

Comparing the host's snapshot with main's catches a restore only until main's counter has caught up, and a fork that the host seemed to cover never asked main at all. A row of main's for each pull is proof on any
history. It rides in the commit that a pull already makes, and goes when the floor passes it.

## Commits since the last cut

| Option | Against it |
|---|---|
| Each node remembers the last transaction id that it acknowledged | Main's own traffic uses the id again before the node asks. |
| Each node remembers the log position | A transaction that has an id but wrote no log is never flushed, so a sound crash would look like a loss. It also dies with the node, and a node often shares the primary's machine. |
| Poll how far the standbys have confirmed | The wrong standby is usually behind by milliseconds, which is inside any polling interval. |
| Ask the other standbys | One that is ahead may hold only commits that nobody acknowledged, and the one that matters may be down. |
| Refuse every promotion that had several candidates | It ends automatic failover. |
| **Judge the recovery** | Kept, for servers with no synchronous standby. It costs nothing, but a planned asynchronous switchover needs one statement from the operator. |
| **Record a later marker in the manifest before each acknowledgement** | Kept, for servers with one. A second commit and a Raft write, shared by a node's commits of the same moment. It has since [moved to shards](witness.md). |

0.3.0 only judged the recovery, and called a witness too dear. That left the promotion of the wrong standby, which gives a server that is consistent, has the latest cut, and has no trace of what it lacks.
The witness needed no new check: a marker is itself a synchronous commit, so the right standby always has it, and nodes already refused a server without the latest one.
`TestOnlyAStandbyWithEveryAcknowledgedCommitIsServed` promotes each of two real standbys in turn.

Three things were missed in the first design.

- The marker could be committed on the *new* primary, and so vouch for a commit that it lacks. A commit now names the timeline that it was sent on.
- A backup freezes the manifest, and promises that SQL goes on. So it first tells the database, under a witness, to trust no promotion, and commits are excused until it ends.
- A node believes for half a second that commits need no witness, which spares a server with no standby all but two questions a second. So the server trusts a promotion only once they have needed one for a second.
