# A range's function ran as Tine

**Showed.** An ordinary role changed a column's type beside a fork, and its range type's `subtype_diff` ran as a superuser.

**Found by.** An independent test (a model's).

**Cause.** The copy's indexes were chosen by `pg_depend`, and a GiST index does not depend on that function. `ANALYZE` of any side table with such a column called it too.

**Fix.** Tine's tables get no index that may call one, and no statistics of such a column. See `ranges.sql`. Building as the table's owner would not do: Tine writes to the copy afterwards.

**Test.** `rights/A-a-copy-ahead-runs-an-ordinary-roles-range-function-as-a-superuser` and `rights/A-analyzing-side-tables-runs-a-range-function-as-tine`, in `test/bugs`.

**Cost.** Earlier forks read a copied or truncated table that has such a column with its plain b-trees alone.
