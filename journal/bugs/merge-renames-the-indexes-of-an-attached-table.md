# A merge renamed the indexes of an attached table

**Showed.** A fork attached a table whose indexes match its parent's. On main they then had the names that PostgreSQL would choose, and not their own.

**Found by.** Earlier testing of merges, whose notes name no role.

**Cause.** The merge dropped the table's indexes before it attached it, and a partition's description has no names for those that it inherits.

**Fix.** An index that matches one of the new parents' stays, unless something else takes its name, and PostgreSQL attaches it.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** A table with a matching index and one more, and a parent that gets its index after the attach, each with its revert. The names held.
