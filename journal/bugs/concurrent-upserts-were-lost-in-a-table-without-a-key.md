# Concurrent upserts were lost in a table without a key

**Showed.** Two sessions of a fork upserted by a nullable unique column. The one that waited answered `INSERT 0 0` and committed. A batch that repeated a new value dropped its second row, in place of `21000`.

**Found by.** An independent test of SQL (a model's).

**Cause.** The insert finds its rival among all that is committed, and the update looks for it in the statement's snapshot. With a key, claiming the rival compares its versions. Without one, it only asked whether the row had been removed.

**Fix.** The claim also looks for the rival in the statement's snapshot. If that lacks it, the statement has lost a race, or has written it itself.

**Test.** `sql/A-concurrent-upserts-are-lost-in-a-table-with-a-unique-column-and-no-primary-key`, `sql/B-an-upsert-that-repeats-a-new-value-drops-the-second-row-if-the-table-has-no-primary-key`.

**Cost.** One more search for each conflicting row of such a table.
