# An export computed stored columns again

**Showed.** Main replaced a column's function. A snapshot had 19 in that column, and its loaded export 25.

**Found by.** An independent test of upgrades and exports (a model's).

**Cause.** The script left stored columns to `COPY`, as `pg_dump` does.

**Fix.** If such an expression names anything of the user's, the values go in the script. A superuser's load keeps them, as it does a materialized view's rows. Anyone else's computes them, and fails if they differ. Comparing them during the export would have run the user's code with Tine's rights.

**Test.** `operating/B-an-export-gives-a-stored-column-*`.

**Cost.** Such a table is loaded by way of a temporary one.
