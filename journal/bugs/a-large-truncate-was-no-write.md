# A large TRUNCATE was no write

**Showed.** Two serializable transactions both committed a write skew, if one truncated 20,000 rows.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** Such a table gets new side tables, and no version is written.

**Fix.** Dropping, renaming or rewriting a table, or changing its columns, counts as a write of all that any serializable transaction reads.

**Test.** `sql/B-truncating-a-large-table-is-no-write-to-a-serializable-transaction`.

**Cost.** Such a transaction can fail beside one that read only other tables.
