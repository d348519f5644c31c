# Rows without a key that were left out come by way of main

**Showed.** A branch left out a sibling's order, and its line in a table without a key. Once those had landed, it took main, and got the line alone.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** Main's entries have no origins, so receipts cannot hold any back.

**Fix.** None yet. A conflict over the table was tried, wherever main had taken work that the target had left out. The case passed, but `TestRandomLedgers` found false conflicts: a receipt does not say whether that work had rows in the table. The merge that leaves it out would have to record that.

**Test.** `B-excluded-rows-without-a-key-come-in-by-way-of-main`, which is open.

**Cost.** None.
