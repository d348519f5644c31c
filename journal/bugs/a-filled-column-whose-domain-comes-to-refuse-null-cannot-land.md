# A filled column whose domain came to refuse NULL could not land

**Showed.** A fork added a column of a domain, filled it, and gave the domain a default and `CHECK (VALUE IS NOT NULL AND …)`. Its merge was a conflict.
So was that of a column, in an empty table, whose domain rests on one that is `NOT NULL`. Both had landed before.

**Found by.** Whoever tried to break the [second fix to domains' defaults](merge-fills-a-column-added-with-default-null-from-its-domain.md), which caused it.

**Cause.** `beganNull` had the column added with `DEFAULT NULL` unless its own domain refused NULL in one of two spellings.

**Fix.** It also knows a check that begins with that test and `AND`, and asks the domains beneath (`refusesNull`). A check that refuses NULL in any other way is still a conflict.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
