# A `regclass` of a composite type landed as a row host's number

**Showed.** A fork on a row host updated another column of such a row, and main then held the host's OID.

**Found by.** Whoever tried to break [the fix](a-regclass-from-a-row-host-lands-as-another-relation.md) that caused it.

**Cause.** That fix sent every `regclass` as a number, but for those of extensions. Each server numbers the relation of a composite type for itself too.

**Fix.** Those go by name as well.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.
