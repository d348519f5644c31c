# A `regproc` on a row host was a number once main moved its function to a new schema

**Showed.** Main made a schema and moved a function there. An earlier fork on a row host then read a number in a row that named the function.

**Found by.** Whoever fixed [an exchange of names](a-regproc-on-a-row-host-does-not-follow-mains-exchange-of-names.md).

**Cause.** A host follows renames before it makes main's new schemas. The move failed, so the host dropped the function and made it again under another OID.

**Fix.** A host that has a `regproc` or `regprocedure` column makes the schema first.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** None.

**Tried afterwards.** Main renamed a schema with an enum, a domain and functions that rows named. Earlier and later forks each read their own names, and called the functions.

**Tried afterwards.** A tester moved a function to a new schema and back on an upgraded row host, on PostgreSQL 18 and 15, and each fork read its own name. Once main renames a schema, an earlier fork reads a `regnamespace` of it as a number, as it did before the fix.
