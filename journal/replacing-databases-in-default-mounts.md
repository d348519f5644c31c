# Replacing SQLite databases in default mounts

**The problem.** A default mount edited a database in place at a reset or rebase, and then made up for it: it cut transactions by their locks, refused their reads by their threads, emptied the index and forged the header's counters. A reader could still see both sides of a reset, and all of it needed locks and callers, which gVisor hides. The rule for both kinds of mount is now that a move replaces a database that it changes. [That page](replacing-sqlite-databases.md) says why it is enough. This page has what differs where a branch has several mounts.

**When to compare.** A default mount learns of a move in the middle of some call, and used to find each file's new state only when it was next asked about it. That cannot serve a family: the old database could be written while its log had yet to be looked at. So the cache now lets the mount preview the new branch before it passes there, and all of a family's nodes are retired under one hold of the lock. It costs four `stat` calls for each open database, sixteen at once, and one for each removed file that is open.

**Other mounts.** A fence in the cluster was considered, so that no mount could write until every old connection had closed. Safety does not need it. An old connection reaches the new journal and log only through its own mount, so the fence stands there. That mount drops the old files' claims at once, and other mounts write while the old connection is still in its transaction. In the old connection's own mount a new writer waits only while an old one has a write lock on the database: the mount grants the locks, and so can keep an old reader from ever becoming a writer. It is refused its lock, so SQLite's busy handler does the waiting.

**The index of an unchanged database.** Three options:

| | |
|---|---|
| Count it as a change | A mere reader stores to it, so hardly any connection in WAL mode would go on |
| Empty it, as before | An open reader then has to be failed, which needs its thread |
| Write the one in use over the branch's | Chosen. Its pages and twins stay true, so nothing that is open notices |

**Mappings.** A local mount asks `/proc` whether a read is a page fault. Here the kernel asks for attributes before each `read`, and that fails, so pages can simply keep the old branch's bytes. A program with `mmap_size` therefore lives even if it is hidden. The price is that `sendfile` from a replaced database gives its old bytes and no error. After a takeover those bytes are gone, and a page that the kernel lacks is a `SIGBUS`.

**Where it cannot tell, it replaces.** At first that included every commit by another mount which this one had yet to see, since it compares the new branch with its own nodes. That was taken for rare. The promise check has two mounts adding to one database, and it ended their connections 63 times in 150 rebases and relocations, none of which had changed anything.

| To tell another mount's commit from the move's change | |
|---|---|
| Compare with the old branch's last state | It is fenced, and may be reclaimed, before a default mount passes |
| Look when the lease is recalled | A mount that holds none then is not told |
| Store the changed paths with the heir | Exact, but a new stored record, and wrong for a mount that misses a move |
| Go by the blobs, each of which names the branch that wrote it | Chosen. If all that are new are the branch's own, and one is later than those known, the database has only gone on in its own history |

That left 2 in about 140 moves, and 8 in three minutes of quicker ones. A log of each replacement showed two more shapes: a journal that is older than the pages which its transaction has written, and a commit that the other mount had already made in the new branch. With those, four minutes of quicker moves replaced nothing.

**Wrong guesses.**

- That the mount's own commit would seldom be under way at a move. `TestRealProgramsWorkThroughMoves` lost a busy connection at a rebase that had changed nothing. A file that has the time of its draft is now known for that draft's outcome.
- That any lock should hold the fence outside WAL mode. Python does not close a connection whose first statement fails, so one that was opening its log at a reset kept its read lock, and every writer out, for good. `busy` met that in about one run of four under load.
- That the successor is the node at the database's path. With a hard link it is at whichever name was last looked up, and a new connection was taken for an old one.
- That the old machinery could all go. A merge edits a database in place too, and a mount cannot tell that from another mount's commit while no lock is held. Connections are promised to go on there. So cut locks, the emptied index and the aliases stay, for merges and lost drafts only.

**Tests.** `TestSQLiteThroughResets` and `TestSQLiteThroughResetsInTwoMounts`; with hidden callers, `A-in-a-pod-a-reset-corrupts-an-sqlite-database-that-is-being-written`; through the CSI driver, `TestAPodsBusySQLiteDatabasesOutliveResets`.
