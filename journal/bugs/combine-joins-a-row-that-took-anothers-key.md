# `--combine` joined a row that had taken another's key

**Showed.** A fork deleted a line of an order and renumbered the next. That one got the quantity which main had given to the first.

**Found by.** An independent test of merges (a model's).

**Cause.** The three versions were paired by key alone.

**Fix.** No row joins whose key either side has [marked](../rows-and-their-keys.md). A key that is deleted and inserted again now gets a mark too.

**Test.** `B-combine-gives-mains-update-of-a-deleted-row-to-the-row-that-took-its-key`, and `TestARowThatTookAnothersKeyIsNotJoined`.

**Cost.** A single write of a renewed key in a branch takes the general form. Sets now carry marks themselves. A branch's renewals under earlier releases have no mark.
