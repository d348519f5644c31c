# Bugs that the checker found

[The manual](../docs/checker.md) describes the checker. This is what it found, in Tine and in itself.

## In Tine

### A mount served its own bytes as another client's version

**Seen.** Once, fifteen minutes and a million operations into a run with all faults (seed 109), as two nodes
failed together. A mount's write of 47 and a Go client's write of 48 both waited eight seconds and were
acknowledged. The Go client then read 48 twice, and a mount read 47.

**First guess.** The wait was the length of a lease, so leases and the kernel's page cache were
suspected first. The history alone cannot prove the cause below, but the test gives the same wrong answer.

**Cause.** A mount puts what it has just written in its content cache, under the extent that the reply names.
When a reply is lost, the retry learns only that the write was applied, so the mount looks the file up
instead. If another client has written meanwhile, that extent is the other's. The cache takes contents to be
immutable, so every mount of that process then read the older bytes for as long as they stayed cached.

**Fix.** Nothing is cached after such a retry. `TestWriteWhoseReplyIsLostDoesNotHideALaterOne` makes that order of events
every time, and fails without the fix. The `reset` fault was added to lose replies far more often than kills do.

### A node killed during write-back left its temporary file for ever

Write-back builds a file under `.tine/` and renames it into place. The checker counted only blobs, so four kills just
before that rename passed. Reading the code showed that nothing removed the file; once the checker counted everything under
`.tine/`, two kills left two files. The name now holds a hash of the path, and the node that settles an unfinished write
removes them before it looks. That also stops a paused node from renaming an old version over its successor's. The same
seed, with two kills and four pauses at that step, then left none.

### An old disk brought deleted blobs back for good

**Seen.** At the end of the same run, 41 blobs that nothing pointed into, on one file server. It had been
restarted from an image half a minute old.

**Cause.** The other servers note a delete only until every server has done it, and this one had. The collector
lists each stretch of time for the last time when it is sealed, and had done that too. Nothing would look again.

**Fix.** The collector audits old blobs, 4,096 at a time, round and round. That covers any store that is put back
in time, not only the stand-ins. `TestDeletedBlobsThatComeBackGoAgain` fails without it.

### A wrong clock could hide uploads from the collector

**Seen.** Not in a run, but through a wrong guess about one. A run on six machines was slow to end, and a file
server's segment held three ids dated two hours ahead, from a clock jump. They looked like a leak. They
were already deleted, and the delay was the search [below](#two-episodes-that-were-not-decided).

**Cause.** The gap was real all the same. A blob's id holds its writer's time, and the collector and the new audit both
listed only the past, so an upload that was dated ahead and never committed would have outlived its branch.

**Fix.** The audit lists to the end of time (`TestUploadDatedInTheFutureGoesWithItsBranch`). Such an upload to main still
stays until its date has passed, since it could be committed until then.

### A write that nobody had confirmed was read, and then lost

**Seen.** Once, on six machines at `d8e9fa6`. The primary and one node were cut off from the rest together. A write of 82
timed out, a later read returned 82, and after the failover a fork showed the older 79. No acknowledged write was lost.

**Cause.** PostgreSQL hides a commit until a standby has it, unless that wait is interrupted. The door held cancels back from
an explicit `COMMIT`, but not from a statement that commits by itself, and it ended the server process of any client that
had gone. The primary's log shows both. All the care had gone into not *acknowledging* such a commit, and none into who else could see it.

**Fix** (`fceabf9`). The door signals a server process only if it is not waiting for a standby.
`TestAbandonedCommitStaysHiddenUntilAStandbyHasIt` fails without that.

That left a race, and a second way in through merges. [unconfirmed-commits.md](unconfirmed-commits.md) has both, and their fixes.
The scenario `commits` aims at it. Before those fixes it lost a write that had been read in one of its first six failovers. After them
it lost none in 53, with 37,775 writes of unknown outcome.

### Only the control door bounded its memory

**Seen.** In the first `flood`: 4,000 clients, each with 256 KiB in flight, took a node with a budget of 512 MiB to 1,030 MiB.

**Cause.** The SQL, file and S3 doors, and calls between nodes, read whatever they were sent and then queued it.

**Fix.** Each now reads a large message only once it has room for it, and otherwise waits or refuses. Eight floods then peaked at
481 MiB, but one of thirteen in a later run reached 524. Go's own limit now leaves more room for the program and its memtables (`c4a27ae`).

### File writes took four seconds to leave a silent node

The target is three. With a paused node, the longest wait for a file write was 4.0 s at the median of nine
faults, while Raft had a new leader in under two. The client waited 2 s before it suspected its door, and 2 s more
for a probe. The first wait was sized for lease renewals, which are slow on purpose. Other calls now suspect
after 0.5 s, and the same nine faults gave 2.5 s (2.6 s at worst).

### Control calls took up to seven seconds to leave a silent node

A client gave its node 2 s to pass a health check. But no node passes during an election, so a healthy one was given up
too, and the next in turn could be the silent one: 2.5 s for each. A shorter timeout would only have done that more often. Now a
node is given up when *another* passes well before it, and the call goes to that one. The file client does the same.

A proposal that a reset connection lost also waited out a 5 s timeout. It is now repeated once the break is noticed.

The longest wait of a control call, in seconds, under the same 21 faults (seed 501) on a busy machine:

| | Pause | Partition | One way | Bridge | Resets |
|---|---|---|---|---|---|
| Before | 5.2 | 2.4 | 2.5 | 2.4 | 5.2 |
| After | 1.9 | 1.7 | 1.5 | 1.1 | 3.6 |

### A merge removed an open file, and the write to it was acknowledged

**Seen.** Once in 1.5 million operations, at `a6e5eab`. A node's restart held a mount's `close` and a merge for 0.9 s. The merge removed
the file and reported no conflict, `close` succeeded, and the bytes were nowhere.

**Cause.** Mounts had begun to treat a file that another client removes as a disk would: it lived on without a name, and took writes.
Against a plain `rm` that is linearizable, since the write may be taken to come first. Against a merge it is not, for then the merge had a conflict.

**Fix** (`dd90471`). Such a write fails with `ESTALE`. The scenario `edits` showed 15 violations in 20 s before, with no faults.

### A statement was described as having no parameters

**Seen.** Not as a violation, but in the table of common errors, once reads began to use both literals and parameters. The client
reconnected and went on. Such errors now fail the run, as `answer`. That at once found another: a lost connection reported as an internal error.

**Cause.** The door turns literals into parameters, so two statements shared one prepared twin, and its cached description.

**Fix** (`09b0843`). They are described apart.

### A merge started again for ever

With `--schemas` and no faults, a merge into main ran for 90 s and held up the queue behind it. Every change to main's schema restarted it,
whatever the table, and one came sooner than it could finish. A merge that has been overtaken now holds main's DDL off (`695544e`).

### A row host lost a column's default

**Seen.** Once, with `--schemas` at `dd90471`. A host's primary was down for ten seconds. Meanwhile main added a column with a default,
was forked, and dropped the column. When the host came back, the fork read `NULL`.

**Cause.** The host met the addition and the drop in one pull, and never gave the old row the column's value.

**Fix** (`1eba98d`). It copies the table in that case (`TestAColumnThatCameAndWentBetweenPulls`).

### Each column that main dropped left an empty table

Main had begun to keep a dropped column's values for its forks in a table of their own, and only emptied that table when they had gone.
The count of tables showed it. It is now dropped (`3ee1556`). A one-line function stays until main's next `ALTER` with no fork alive, and the checker does not count functions.

### A row host was called removed, and still held its copy of main

**Seen.** In two of three `discards` runs with `--turnover` at `c4a27ae`. A partition of two or three seconds met the one try at emptying the
host's database. The removal succeeded with a line in the log, and that database could not be added again.

**Wrong guess.** The rig printed only its last error, a timeout, so adding was first thought to hang. Tried by hand, it is refused at once.

**Fix** (`7eb34d1`). A removal tries until the database is empty, unless the host is declared lost.

### A row host that is interrupted as it joins may never join

**Seen.** Once at `7eb34d1`, in a run that struck one host's primary every four seconds (`--scenario discards --turnover --faults
partition:host,kill:host,pause:host --gap 1s --longest-fault 5s --seed 235`). Its enlisting lost its connection, and it was still joining three minutes later.

**Cause.** Enlisting sets the host's sequence of markers with `setval`, which no rollback undoes. The next try takes a database whose
sequence has a value for somebody else's. Only a host's first error is kept, which hid that refusal, so this was worked out by reading. A
30-minute run at `c4a27ae` then showed the very refusal, from a host that was struck 0.4 s after it was added.

**Fix** (`341d783`). The sequence is first restarted in the same transaction, so a rollback takes the `setval` with it.
`TestAnEnlistmentThatFailedLateCanBeRepeated` fails without that.

### A row host acknowledged an update, and gave its row to no branch

**Seen.** As a leak, at the end of a four-minute medley with two hosts: one version was left on a host, and its branch was null. The history showed
a swap that had raced a write of the same row. Both were acknowledged, and no read was wrong, since the swap could have come first.

**Cause.** An `UPDATE` that runs as one statement waits for no lock. When it loses a race it inserts a null branch, so that `NOT NULL` fails it and the general form runs.
A host's side tables have no such constraint, and the door's tests of racing updates ran only on main's server.

**Fix.** The view that takes those rows checks the branch itself. In `TestRacingUpdatesOnAHostAllCount`, 143 of 300 increments counted before. Only the leak count had caught
the fault, so `answers` now has two swaps start at the same instant. It was never in a release.

### Relayed clients waited on a node that was cut off

**Seen.** Not as a violation: the probes that go through the relay waited 13 s in a partition of 10, where the others waited under 3. No fault lasted as
long as the patience. With `adrift` for 83 s, they waited out the whole minute.

**Cause.** The relay asks only whether a door greets it. A node stands aside when it hears of a fitter one, and a node that is cut off hears of none.

**Fix.** A node asks a quorum twice a second, and hangs up on new clients after four seconds without an answer. The relay takes that for silence. The same seed then waited 4.7 s.

### A revert landed, and its caller was told that it could not

**Seen.** Once, six minutes into a medley with hosts. A revert that was sent three times under one request id was answered "cannot be reverted", and took effect.

**First guess.** The misfit was a read of a view, so a revert that had left the schema behind. The other stores showed a whole revert that the history did not have.

**Cause.** The merge's one second of being revertible ran out while its revert was queued. A repeat of the call then failed before it reached the log, and asked only whether
the request had *finished*. A merge whose source was discarded or expired meanwhile could be misreported in the same way.

**Fix.** The manifest also answers with a merge of that request that is under way, and the repeat follows it. `TestARepeatFollowsAMergeWhoseSourceHasGone` makes that order of events.

### Doors repeated stale answers, and other branches' rows

114 violations in 90 seconds of `answers`, on a build made before kept answers were committed. Two changes had each added a field to a shard's record of a branch under one CBOR key, and the
library dropped both, so no door learned that another had written. A test now fails on any such pair.

### A fork showed a view's earlier text

**Seen.** Once, in `merges --schemas` with ten episodes. Main acknowledged `CREATE OR REPLACE VIEW` and read the new text. A fork that was asked for 133 ms later had a later row, and the old view.

**Cause.** A rename has every object described again, since any definition may hold the old name. `pg_get_viewdef` reads a view's rule and only then waits for its lock. So the
rename waited out the replacement with the old text in hand, saw that it differed from the new description, and recorded it. Tables were safe, since each has a row that is locked first.
The history does not show that a rename ran just then, but the test gives the same wrong answer. If the view was being dropped, the rename failed.

| Fix | |
|---|---|
| Lock the description first, as for tables | Not built. It deadlocks with a session that has the view locked and has yet to describe it. |
| A rename excludes all other DDL | Not built. Two renames would deadlock. |
| **Describe, and only if that differs, describe again and lock the version that was current before** | Built. It starts again if that version has gone. `TestARenameKeepsWhatOthersDoToAViewMeanwhile` fails without it. |

Functions are described from a session's caches, which can lag behind its snapshot, so the second description waits for those. No test opens that window.

### A row host's crash condemned a logged table

**Seen.** As a leak: after a medley, two row hosts held three rows and one in `tine.changes`, which only main's server should write.

**First guess.** That one of the event triggers had been left on there. Two short runs that recorded each such row's statement made none.

**Cause.** Reading every statement that writes the table left one that can run on a host: the one that notes which unlogged tables a crash has emptied. It looked main's OIDs up in the host's
catalog, where any of Tine's own unlogged tables and indexes can have the same number. That host's forks are then refused the table. No read in the run was.

**Fix.** A host notes no losses, since its copies are logged. `TestEitherServerMayCrash` now makes two OIDs equal, and fails without that.

### A view was read after its branch's discard

**Seen.** Once, in a medley. A read of a view that names no table began just after `discard` had returned, and was answered. A node had lost its quorum a second before.

**Cause.** A statement meets the fence where it reads a table. One that reads none has the branch's schema confirmed first, and that query did not look at the fence. So a node that had not heard of the discard went on answering.

**Fix.** It looks. `TestQueriesOfNoTableMeetFences` fails without that. Such a node still answers a statement that names nothing of the branch's, such as `SELECT 1`.

### A bucket kept seven markers

With `--bucket`, two runs of one seed each ended with seven blobs in SeaweedFS. The second, of one minute, listed them: all were the 48-byte marker by which a cluster knows its store.
One is needed. No collector lists a marker, so a spare one stays for good. `findMarker` leaves the one that it has stored if recording it fails, and each retry stores another. That is the likely cause, but it was not confirmed, and it is not fixed. The checker also took its first count before any was there, so even one would have failed the run.

## In the checker

| Mistake | How it showed | Change |
|---|---|---|
| The value that a refused swap had *sent* was taken for one that the branch had shown. | 36 false violations in the first run | Only reads and forks show values. |
| Races of microseconds were never met. | The planted `skip-hold` went unnoticed for 60 s. | Every step is stalled at random for up to 60 ms. It was then caught in 13 s. |
| Every SQL and S3 client gave up after a second, and so never heard a stalled node's answer. | The planted `skip-fence` went unnoticed for 60 s. | A third of clients, and all that race a discard, wait 16 s; some of those write. |
| A chain of discards waited for its racing reader, and so kept alive what that reader needed. | `skip-fence` showed only as answers just after a discard, never as wrong data. | The chain moves on without it. A read that had stalled for 3 s then showed another version, 32 s into the run. |
| A schema cell could be dropped. A merge rightly let the source's drop stand beside the target's drop and creation of the same name. | One false violation | A cell is dropped only together with its creation. |
| SeaweedFS was treated like the stand-ins. | It lost acknowledged objects after a power cut, and after three requests raced to make the bucket. | It is only paused and cut off. |
| A fork that a leaving row host had refused was sent elsewhere under the same request id. | False violations of `durable` | It gets a new id. |
| The repeat of a host's removal was expected to succeed. | One false violation of `crash` | The host counts as removed once it is not listed. |
| A cluster that never recovered kept the run waiting. | The planted `skip-fsync` left no node able to start. | That is a violation, and ends the run. |

### A planted bug that was not caught

In `skip-reign-wait` a new leader does not wait out its predecessor's half-second promises. Two minutes of partitions never showed
it, because an election takes at least 0.7 s. But a leader that *hands over* is replaced in milliseconds, and no fault did that on
purpose. With `restart` and `drain`, a read returned an object that had been overwritten 6 ms before, 21 s into the run.

### Two episodes that were not decided

At `b5c75f4`, Porcupine found no order within two minutes for one episode of 2,524 operations and one of 678. That fails a run. The
first history was overwritten by the next run, and neither can be judged again. A history is now never overwritten.

The guess then was that they were sound and merely large, since each write of unknown outcome doubles the search. Generated
histories of 3,000 operations say otherwise:

| Writes of unknown outcome | Sound: old search | With one stale read: old search | With one stale read: new search |
|---|---|---|---|
| 10 | | No verdict in 20 s | 0.7 s |
| 23 | 0.3 s | No verdict in 20 s | 0.4 s |
| 91 | 0.5 s | No verdict in 20 s | 1.0 s |

Finding an order is easy, and showing that there is none is hard. Both runs cut off the primary and had the bug of the unconfirmed
write, so both episodes were probably violations.

The new search sweeps through time, places reads at once, and places a write of unknown outcome only when a reply needs it.

| Tried | Result |
|---|---|
| Keeping every world that no other makes needless | Exact, and no verdict in 100 s. Two worlds that spent different writes on one need never meet again. |
| Keeping one world for each state, or else joining them generously; more only if those two disagree | Exact in its verdicts. The first can only find an order, and the second only rule one out. |

It gave the old search's verdict on 300,000 small generated histories, 97,699 of which had no order, and plain Porcupine's on 300,000
more. A pass does not rest on it, since the order is replayed against the specification. One generator still defeats it: hundreds of
unknown swaps and many-cell deletes that no read tells apart. The workload makes none of the latter.
