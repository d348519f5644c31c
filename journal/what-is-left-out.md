# What is left out is a difference between the sides

## The problem

A merge trusts much of what its source has seen: that a dropped table's rows were all there, that a trigger passed, that a key names one row. Each check asked only whether the target had written since.
Under `--since`, an exclusion or a choice, the sides also differ by the source's own writes that the target does not get. An independent test (a model's) found five bugs from that, and one took main from 1,000 rows to 10.

## A table

`land/differences.go` answers for both, and every such check asks it. It searches the versions that are left out, and counts a large `TRUNCATE` or a rewrite, which leave none.

| Option | Against it |
|---|---|
| Go by the receipts alone | They do not say which tables a prepared branch wrote, so every drop by a winner would be a conflict. Not built. |
| Count only left-out deletions and updates | A copy and swap would bring the fixtures to main. Not built. |
| **Any left-out write to the table; for a column, any value of the target's that the source did not see** | Kept. Nothing tells a plain drop from a copy and drop, so both take a choice, as they do after a write of the target's. |

## A row

A join, and a child's reference, need the two sides to have the same row under a key.

| Option | Against it |
|---|---|
| Also read the marks that are left out | A first insertion leaves none, and two sides that insert one natural key are the plain case. Not built. |
| Require equal [births](rows-and-their-keys.md#births) | The search for a row's insertion on main stops after 64 writes. By reading, a busy row that a prepared branch had only scrubbed would then never be joined. |
| **Require equal births, unless both rows are main's own and none of main's writes is left out** | Kept. Main's marks decide for those, as before. |

Births are read for a reference only if its parent does not land, and the sides' values for it differ. A winner whose prepared branch wrote no parents pays nothing.
