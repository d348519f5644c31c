# Rows without a key that were left out come by way of main

**Showed.** A branch left out a sibling's order, and its line in a table without a key. Once those had landed, it took main, and got the line alone.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** Main's entries have no origins, so receipts cannot hold any back.

**Fix.** A merge into main now stores whose entries it brought to each such table, in origins that row hosts copy and reclaim deletes as it does a keyed table's.
Each row of a merge that brought work which the target has left out or given back is a conflict, and theirs keeps it out.

A conflict over the whole table was tried first, wherever main had taken work that the target had left out. `TestRandomLedgers` found false conflicts: a receipt does not say whether that work had rows in the table.
To drop those entries unasked would be wrong too. One merge can bring several branches' work, and reclaim cancels equal entries whoever wrote them.

**Test.** `B-excluded-rows-without-a-key-come-in-by-way-of-main`, the same `-on-a-row-host`, and `TestEntriesThatWereLeftOutDoNotComeByWayOfMain`.

**Cost.** One more side table for each table without a key. A merge into main stores a row there for each transaction of the source's that wrote the table.

**Earlier releases** stored none, so the upgrade gives each transaction in the history an origin that stands for any branch. For such a target, all of main's earlier entries are then conflicts: `B-excluded-rows-without-a-key-come-by-way-of-main-if-they-landed-before-an-upgrade`.
