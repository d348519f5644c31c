# A table hashed by an enum cannot be written once main drops it

**How it showed.** After main dropped such a table, a fork's `INSERT` failed with "could not open relation with OID".

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** PostgreSQL spells a hash partition's constraint with its table's OID. Tine spells the hash itself where it can, but an enum hashes by its labels' OIDs, which a copy of the type does not have.

**Fix.** None yet. Spelling the labels' OIDs into the constraint was thought through, and not tried: a fork that renames a label, or describes the table again in a scratch database, would then find its rows in other partitions than main's, where now it gets an error. Arrays, records, over four columns, and a key's own operator class or collation keep PostgreSQL's spelling too.

**Test.** `test/bugs/main/D-table-hashed-by-an-enum-cannot-be-written-once-main-drops-it`

**Cost.** It is open.
