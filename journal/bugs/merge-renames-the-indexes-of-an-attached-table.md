# A merge renames the indexes of an attached table

**How it shows.** A fork attaches a table whose indexes match its parent's. On main they then have the names that PostgreSQL would choose, and not their own.

**Cause.** By reading: the merge drops the table's indexes before it attaches it, and a partition's description has no names for those that it inherits.

**Not fixed.** Nothing was tried. Attach on main, or rename them afterwards.

**Test.** `test/bugs/migrations/D-merge-renames-the-indexes-of-an-attached-table`, which fails.
