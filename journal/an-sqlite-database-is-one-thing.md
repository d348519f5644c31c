# An SQLite database is one thing

**The problem.** Merges, reverts and syncs judged a database's four files one by one, and only checked afterwards that the file and the log came from one side. Five losses followed from that in one round of tests.
A reader's index landed under a server, a sync took a server's index away, `git clean` took a log, a log landed on an ignored database, and a truncation from before a merge was committed after it.

**What is a change.** A program that only reads makes and removes an empty log and an index, and the last to close moves the log into the file. So every file can differ while the database is the same.

| To tell a reader from a writer | |
|---|---|
| By names and sizes | Right for an empty log and the index. A reader's checkpoint passes for a write, and then ends the target's connections or conflicts with its commits |
| By the header's change counter | WAL mode does not keep it up |
| By laying the log's commits over the file | Chosen. `sqlite.ReadLog` does what SQLite's recovery does, and is tested against its checkpoints |

A merge compares only where some side has a log with bytes. It begins with the pages in the logs, and skips what the two files store in the same blobs, so a real change costs a read of the logs and of one MiB. A checkout has no old bytes, so it keeps a digest, which costs one more read of such a database.
A log above 128 MiB is not read: its database counts as changed.

**A log that goes.** A source that has removed a log may have checkpointed it or discarded it. The sign of the second is a page that is still as the file had it, though the log had another. That is a conflict.
It also refuses a source that has put such a page back exactly, which a choice settles. It misses one that has discarded the log and then written every page in it. A checkout keeps a short digest of each such page.

Bytes cannot do better. `rm db-wal` and an `INSERT` leave the very file that a `DELETE` and that `INSERT` do. So a merge now goes by history as well.

| Evidence | |
|---|---|
| The page's extents | A checkpoint writes every logged page, even with its old bytes. So a page that was put back is no longer taken for stale. |
| A note in the database's entry | A mount compares the two files' times as the log is removed: SQLite writes the file first. The door cannot, since a local mount's batch has only the last times. |
| In a checkout, hard links to the log and its index | Not built. They would show whether SQLite had copied the log, but not after the directory has been copied, nor with an index in the heap. |
| A checkout that arrives checkpointed | Not built. It has no log to lose, but its file is not the branch's, and git would call it modified. |

So a sync still has both faults, and each has an open case.

**Commits that are not synced.** A landing sees only what has been sent. Commits in a stream first shared a send every 25 ms, which a stalled mount could not keep to.
Now the call that ends a commit sends it: a log's last frame, a journal's truncation or cleared header, or else the end of the write lock.
A claim on the log for the length of a stream would keep the sharing. But merges and syncs would have to wait for it, and it lapses in just the stall that it is for.

**Locks that do not show.** A connection seeks its journal only under a lock. One that does so with none in sight is in a sandbox, where a transaction cannot be told from an idle connection.
Its commits name the versions that they rest on, and a merge's edit replaces its database as a reset does.

**The index** is never edited. The target keeps its own while it keeps its file and log, since its mount empties that when either is edited. Otherwise it goes, so that old connections share none with new ones.
Never to land one was considered, but a reader of a snapshot cannot make it. In a rebase the branch's programs go on, so it is the branch's index that stays.

**Replacing the family, as a reset does,** was not built. Connections are promised to go on through a merge that edits in place, and a mount hears of a move before it happens, but of a merge only afterwards.
So each commit to a locked database's files names the versions of both its file and its log, and a mount that finds either changed or lost voids what it has not sent.

**Tests.** `test/files/testdata/sqlite_landings.py` draws a journal mode, what the source does, and what the target's server does meanwhile. Its first run found that the stale page must be sought in the base, once the target has made a checkpoint.

**A wrong guess.** The mount first refused writes for as long as a lost database had any lock. In WAL mode an idle connection has one, and so kept every new one out of a file that a merge had replaced. Only a writer does now, and the script checks that.

**Another.** A reader's checkpoint was first never landed. The same fork's next write then conflicted with the log that main had kept, and a winner's commit of the file left main dirty. So it lands if the target has neither changed nor locked the database. Beside a live connection both refusals remain.
