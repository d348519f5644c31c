# What a merge may take for the same thing

## Problem

Merges that exited 0 lost data, in migrations that real teams run: replace a column and take its name, move a column to
another table, swap in a rebuilt table, copy writes to a shadow table by trigger. Each was found by running it against a live
fork. They had three causes.

| Cause | Example |
|---|---|
| Text stood in for identity. | A table whose last column was replaced had the same definition, so it counted as unchanged, and the new column's values had nowhere to go. |
| Identity stood in for intent. | After a swap by two renames, rows followed their table, faithfully, into `item_old`. |
| The merge assumed that the source had run every trigger. | A trigger added later never saw the rows. A constraint trigger had seen only half of them. |

The rule now is that ids decide where a value goes, and a merge is refused wherever the id and the name disagree about a value that the other side wrote.

## Who wrote to a column

Versions are of whole rows, so nothing records which columns a write set.

| Option | Against it |
|---|---|
| Any write to the table conflicts with a dropped column | Main is always being written, so no fork could ever drop a column. |
| Record a mask of columns in each version | A new format, and a cost on each of main's writes, for a question that few merges ask |
| **Compare values, when a column has been dropped or swapped** | A write of the value that was there already goes unnoticed, which loses nothing. |

The comparison reads only the keys that the side wrote. A table without a key is read whole, as two multisets. Comparing
just the multisets of the column's values would miss two rows that trade them, so rows are also paired by their other columns.

The earlier value comes from the source as the target last received it. The receipt holds that cut. At first it did not, and a value that
the source merged and then set back looked unwritten once reclaim had left only the inherited row to compare with.

## Keys

`ALTER COLUMN TYPE citext` rewrites nothing, so the table kept its family, and `KIM` then matched `kim`. The family now ends when a key column's
operator, type or nondeterministic collation changes. Checking that at the merge was the first plan. It is too late: the history is handed on
under the new equality, so after `text`, `citext` and `text` again, the types agree and records of changed keys are missing.

A branch's `TYPE int USING n * 100` reached main as a `TRUNCATE` and new rows, which also kept the family, so a sibling's rows in the old unit could land. The
column now remembers that it was converted, and main converts it too.

## Triggers

| Option for a trigger that the source never ran | Against it |
|---|---|
| Fire them all | The merge runs as a replica. What an ordinary trigger writes would skip foreign keys and other triggers, which its author does not expect. |
| Refuse them all | A `REPLICA` trigger never runs in a fork, so nothing could ever merge. |
| **Fire those that replication would, and refuse the rest** | A new `updated_at` trigger costs each earlier fork one `--choose`. |

Constraint triggers must see the final state, and must not write twice.

| Option | Against it |
|---|---|
| Defer them to the end | The user's code runs in a security-restricted operation, where PostgreSQL refuses to defer a trigger. |
| Replay the changes on a copy of the table | `TG_RELID` and the row type would be the copy's, so a generic function would check the wrong table. |
| **Land once in a savepoint, with their tables last and in one statement; roll back; land again** | It writes twice, so it is skipped when the target has written nothing that the function names. |

The rollback also takes back what a constraint trigger writes, which is right only if the source ran it. For one that it did not, the rows land
once more without it. If the session's count of written rows differs, the trigger writes, and that is a conflict.

A fired trigger may edit a row that has just landed. A transaction's second write of a row leaves no history, so the row kept the source's origin, and the
source's next merge overwrote the edit. A merge that fired anything now compares the landed rows with the source's, and drops the origin of each that differs.

None of the rejected options was built. Each fell to a counter-example, and not to a cost.

## One plan

40,000 new rows landed in 0.7 s in a quiet table. After 3,000 updates of 20 other rows, the merge was stopped at 40 s. Statistics then say that a key
has a twentieth of the history, and each search by key read the index on `tine_to` in its place. An emptied table makes the mirror of any of the user's indexes look as good as the key's.

Hiding the bound on `tine_to` from the planner rules out one index, and not the mirrors. So each search asks for an order that only the key's
index has, in a session that may not sort. PostgreSQL drops a column that is compared for equality from an order, so the last column of the key is written as a range.
`TestAMergeFindsKeysByTheirIndex` reads the plans under four sets of statistics. Checks of a branch's secondary unique indexes and of a parent's children still leave the choice to the planner.

With PostgreSQL 18, on a shared and busy machine of 32 cores, 700,000 changes (200,000 of them removals from a table without a key) merged into a branch in 10 s, and into main in 19 s.

## The model

`TestRandomMerges` makes statements from a model, so all of them succeed. The model merges cell by cell and notes what no merge could keep. Separately, each change lists
what it altered and what it relied on, and a conflict between disjoint lists fails the test.

A refusal tests little, so four changes in five steer clear of the other side. Of 535 merges in 100 seeds on PostgreSQL 15, 472 landed, 36 had to be refused, and 27
were refused although the model could have merged them: both sides wrote one row, say, or one rewrote the table.

It was written after the fixes above, and found one more fault. Main's ledger has no origins, so a source's own earlier merge counted as main's write to a table without a key.
