# Sets ran foreign keys' actions in another order

**Showed.** Past a `DELETE`'s 64th row, a child's trigger stored values that no order of the parents gives on PostgreSQL.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** A set takes all parents for one key, and PostgreSQL all keys for one parent.

**Fix.** Actions go as sets only if none that the delete can reach fires a trigger that could tell, or meets a table that another changes.

**Test.** `sql/B-a-bulk-delete-runs-two-keys-actions-in-an-order-that-postgresql-cannot`.

**Cost.** Such deletes go row by row, at about ten times the cost.
