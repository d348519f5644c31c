# A regclass from a row host landed as another relation

**Showed.** A fork on a row host entered main's tables in a `regclass` column. Its merge did not end, while main's log repeated that an index of `pg_toast` did not exist. Once a row landed naming an internal index.

**Found by.** The tester of the fixes to merges.

**Cause.** The value is the OID that the branch's schema gives the relation, which is main's. A mirror copied it as text, which the host spelled by its own `pg_class`. The other server read that name as another relation, or failed as if it had raced a drop, and tried again.

**Fix.** A mirror copies a `regclass`, or an array of them, as numbers. An extension's relation still goes by name, unless its OID means another relation to the branch: a host's copy of main's rows holds the host's OID for it.

**What failed.** The first idea was to copy every such type as a number. On a host, a `regtype`, `regproc` or `regnamespace` holds the host's OID, so their text is right.

**Not covered.** On a host, an inherited `regclass` that names an extension's relation reads as a number or as another relation, and lands as that other if its row is updated. Writing main's tables to a `regclass` column that the fork has added failed there with `42P01`. By reading: a `regclass` inside a composite value still goes as text, and an inherited one that names a composite type now goes as the host's number.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One more query for each mirrored table that has such a column.

**Tried afterwards.** Arrays, a domain, a table with no key and a table that the fork made landed rightly. A value that names a composite type [did not](a-regclass-of-a-composite-type-lands-as-a-row-hosts-number.md), and [one inside a composite](a-regclass-in-a-composite-from-a-row-host-lands-as-another-relation.md) still does not.
