# A table hashed by an enum cannot be written once main drops it

**How it showed.** After main dropped such a table, a fork's `INSERT` failed with "could not open relation with OID".

**Cause.** PostgreSQL spells a hash partition's constraint with its table's OID. Tine spells the hash itself where it can, but an enum hashes by its labels' OIDs, which a copy of the type does not have.

**Fix.** None yet, and none was tried. Arrays, records, over four columns, and a key's own operator class or collation keep PostgreSQL's spelling too.

**Test.** `test/bugs/main/D-table-hashed-by-an-enum-cannot-be-written-once-main-drops-it`

**Cost.** It is open.
