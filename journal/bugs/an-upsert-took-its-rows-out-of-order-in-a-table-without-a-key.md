# An upsert took its rows out of order in a table without a key

**Showed.** In a fork, a trigger missed what the statement had done to earlier rows, and a row could not take a unique value that an earlier one had freed.

**Found by.** An independent test of SQL (a model's).

**Cause.** The update was joined to the rivals by whole rows. PostgreSQL hashed the rivals, and so ran the whole insert first.

**Fix.** If a trigger, a function or a unique index could tell, each rival is looked up in turn by the arbiter's columns, in a form that cannot be hashed. A table with a key already was.

**Test.** `upsert_order_without_a_key.sql`, `sql/B-an-upserts-trigger-misses-its-earlier-rows-if-the-table-has-no-primary-key`, `sql/D-an-upsert-cannot-reuse-a-value-that-it-has-freed-if-the-table-has-no-primary-key`.

**Cost.** Such an upsert of 300 rows took up to twice as long as on the same table without its trigger: 0.7 s against 0.4 s among 300 rows, and 5 to 7 s against 5 s among 20,000. That is one run each on a busy machine.

**Afterwards.** That left out other arbiters, and [was replaced](an-upserts-order-depended-on-its-index.md).
