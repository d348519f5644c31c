# asyncpg cannot read a row with a domain in a fork

**Showed.** `SELECT t FROM t` fails in asyncpg with "unexpected data type of composite type attribute", if a column is of a domain.

**Found by.** Whoever fixed [other rows](asyncpg-cannot-read-a-tables-row-type-in-a-fork.md).

**Cause.** The generated view has the domain's base type, and the catalogs show the domain.

**At first it was left.** The view's real columns could be a later generation's, which the fork must not see. Repeating the copy's with their base types was not tried. Select the columns.

**Fix.** For asyncpg's lookup, `pg_attribute` repeats the copy's columns too, each with the base type that the generated view has for it.

**Test.** `test/bugs/sql/D-asyncpg-cannot-read-a-row-with-a-domain-in-a-fork`
