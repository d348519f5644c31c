# A revert missed a `regclass` in a composite, or of an index or a row type

**Showed.** A fork dropped a table and landed. After the revert, which had no conflict, a value read as a number if it named the table from inside a composite, or named its index or row type.

**Found by.** Whoever fixed [a plain `regclass`](a-regclass-is-a-number-after-the-revert-of-its-tables-drop.md).

**Cause.** The check read only columns that are themselves of such a type, and knew only the OIDs that descriptions have.

**Fix.** These are the same conflict, and ours goes on. `tine.aliases_in` finds such values at any depth. If an index or a relation comes back, a value also counts if it names nothing now and its OID is later than the relation's.

**Not covered.** By reading: a value that already named nothing before the merge can make the conflict too. An index made after OIDs have wrapped around is missed, and so are the array of a type that is not a row's, and an index of a materialized view.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A revert that brings something back makes one more query for each column of a type that is not built in.

**Tried afterwards.** Beside arrays of composites that named other objects, the reverts of a table's drop, a type's drop and an index's rename had no conflict.

**Tried afterwards.** A tester reverted drops beside enums, domains, ranges, extension types and nested values that named other objects, on PostgreSQL 18 and 15 and with a row host, and met no conflict. A value that already named nothing does make the conflict, which it did not before.

**Open case.** That is `test/bugs/merges/D-a-revert-conflicts-over-a-regclass-that-already-named-nothing`. The fix stays, since ours settles it.
