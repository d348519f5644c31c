# A stricter judge

**The problem.** 0.6.0 passed [the promise check](../test/promises/README.md) with over a hundred bugs in it. A tester (a model) read the judge and listed what it let through, and no recorder used a checkout or a lock.
The changes here are by a model that had written none of the product. It then fixed some of what they found, so those fixes had no second reader.

Each hole has a short record with a planted bug in `test/promises/test_*.py`, and most have its right twin. The judge of `67fee08` was given the same records, and missed each bug of this table.

| It let through | Now |
|---|---|
| Any 422 of a merge, revert or migration | Only a dry run into main that changes the schema, and a branch's revert of a dropped column |
| All of a web after its first breach | Only the cells of that breach |
| Any conflict or diff at a cell that some write may have reached late, in all the web's branches | A conflict only if a side may have that write. A diff must list one of the values that the cell may have |
| Any outcome at a cell whose past was in doubt, as after a revert of mixed work | The web is replayed with each past, and the cell must fit one throughout |
| A conflict over any definition, if one had met | Definitions must join. That also takes back what `41642be` left open |
| Any conflict over other clients' work, once the web had left something out | Only where a side lacks main's work, and after an exclusion only in that table |
| Diffs of the schema, and against an ancestor after a merge | Judged |
| A join with a row that has taken another's key | Each row has an identity, and two rows never join |
| A rename against a removal or another rename | It must conflict, if the file was not edited |
| In `moves`, any error from a fault's start until 15 s after its repair, which was nearly always; and any timeout | Only the errors that a fault causes, until its repair. A session's end counts from its last answer. An idle session must outlive another node's fault |
| Classes 08, 40, 53 and 57 with no fault, and any 500 | Breaches |
| A leak that Tine does not count, or that lasts only while some branch lives | The database servers are asked, twice. Blobs and the index are still counted only by Tine |

No row host stayed down, so there is a new fault, `outage:host`. **A seed now gives another order of faults than it did.** Each row host also has a probe now: in run 43 one was paused, and no probe was on it.

## What it now accepts

| Accepted | Why |
|---|---|
| A control call's 503 that quotes `25P03` or `55P03`, during a fault | A paused node causes those timeouts |
| With `--stock-limits` and no fault, `53300` after `wait_seconds`, or at a login to a real database. In `moves` that was a breach | sql and real-databases, on connections. It is counted |
| Ours for a rename removes the target's new name, and theirs at an old path keeps the new one out | files, "Renames". Both are demanded. The recorder now makes choices for every wording of that conflict |
| A revert of a child's merge travels, though the child had taken and given back another's work | Such work is not carried. That is demanded |

## Wrong guesses

- **A diff's base is, for each cell, the ancestor's last version that the branch has.** That gave 82 false alarms in four records. It is one cut for all cells: the last that was taken, or an earlier one if that was given back on its way.
  A cell that the branch has left out or given back may be unlisted, and so may a change that the ancestor had excluded before the branch took it. The manual's words allow both, so the judge does.
- **A mount never fails a call because of a fault.** It reports an unknown outcome if a node's fault loses a reply across a move, as the manual says.
- **Any fault may cost a mount its lock.** The first judge of counters allowed that, and so excused [a bug](bugs/a-lock-that-was-taken-during-a-move-was-lost.md) that was seen only in the record.
- **Counting a client's turns finds a sync's commit.** The proxy now watches the checkout's state, which is written just before.

## What a second reader found too loose

Each now has a planted record, which the judge let pass before. Runs 43 to 47, bar 44e, were judged with and without these changes.

| It let pass | Now | New breaches |
|---|---|---|
| Any `53300` with `--stock-limits` | Only the two above, in any work | 105 in run 45b: statements, logins and control calls that met PostgreSQL's own limit. **Open**, with no case |
| Any SQLSTATE in a control call's answer, such as a 409's, and any 503 for a branch that moves | Only a 503 during a fault | None |
| A second conflict at a path that has a choice | A breach | One in run 44a, cut down to `D-a-conflict-at-a-path-hides-one-over-a-rename-from-it` |

## Still loose

- A conflict that names only the table without a key passes if any row of it met. So does any in the table that main truncates, after a truncation.
- After a `--since` that leaves out main's writes, any conflict over other clients' work passes between those branches.
- A choice may stop giving way once any writer of that cell is discarded.
- A row whose deletion was reverted may join or conflict.
- Outside `moves` and `counters`, an attempt that times out with no fault is only counted.
- After a reset, a path whose change the checkout has undone too may count as changed, or not.

## The tests that gave way before 0.6.0

| Commit | Verdict |
|---|---|
| `41642be` | Made strict, as above |
| `16ef5a5` | The list has the old P81 again, as withdrawn |
| `f7c575f` | [A bug](bugs/the-status-page-lost-a-click-to-a-redraw.md). Fixed, and the test clicks again |
| `3a410cc`, `e5057c4` | Only read. They assert what they did, and no longer race |
| `02dd58b` | Only read, and left. The 3 s were the timeout of a command that must fail, and no bound on Tine |
| `8bc4216` | **Not settled.** Whether a user's `CREATE INDEX` can meet that missing chunk in a table's history was not tried |
