# A database that has lost something

## The problem

A node refuses a server that lacks the manifest's latest cut. Three losses got past that.

| Loss | Was | Is |
|---|---|---|
| A crash empties unlogged tables, and fires no trigger | A snapshot showed only the rows in the history | The table gets new side tables, and the old ones refuse |
| Main and the manifest are restored, and a row host is not | The host's snapshot covered new cuts, whose transaction ids had been used before, and it served the lost rows | Main records each pull, and must vouch for the host after each cut |
| Commits since the last cut | Unnoticed | A new timeline is refused unless commits waited for a standby and recovery ran to the end |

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
| Record each commit in the manifest | A Raft write for every SQL commit. |
| Each node remembers the last transaction id that it acknowledged | Main's own traffic uses the id again before the node asks. |
| Each node remembers the log position | A transaction that has an id but wrote no log is never flushed, so a sound crash would look like a loss. It also dies with the node. |
| **Judge the recovery instead** | Kept. It costs nothing, but a planned asynchronous switchover needs one statement from the operator. |

It does not catch the promotion of the wrong synchronous standby, or files put back by less than the time between two cuts. Both leave a server that is consistent, has the latest cut, and
has no trace of what it lacks. Only a witness of each commit could tell, which is the first option. Asking the other standbys is no proof: one that is ahead may hold only commits that
nobody acknowledged, and the one that matters may be down. Refusing every promotion that had several candidates would end automatic failover.
