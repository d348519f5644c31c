# asyncpg cannot read a row with a domain in a fork (open)

**Showed.** `SELECT t FROM t` fails in asyncpg with "unexpected data type of composite type attribute", if a column is of a domain.

**Found by.** Whoever fixed [other rows](asyncpg-cannot-read-a-tables-row-type-in-a-fork.md).

**Cause.** The generated view has the domain's base type, and the catalogs show the domain.

**Not fixed.** The view's real columns could be a later generation's, which the fork must not see. Repeating the copy's with their base types was not tried. Select the columns.

**Test.** The script of this name in `test/bugs/sql`.
