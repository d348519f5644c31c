# A `regnamespace` on a row host is a number once main renames its schema

**Showed.** After `ALTER SCHEMA RENAME` on main, an earlier fork on a row host read a number in such a column, on PostgreSQL 18 and 15.

**Found by.** The tester of [the fix for a moved function](a-regproc-on-a-row-host-is-a-number-once-main-moves-its-function-to-a-new-schema.md).

**Cause.** By reading: the host drops the schema and makes it again under another OID. `tine.follow_renames` follows only functions.

**Fix.** None was tried, for lack of time. The host could rename the schema.

**Test.** The script of this name in `test/bugs/sql`, marked as open.

**Since then.** [Such a column is refused](../stored-object-numbers.md).
