# A table with a `regclass` default could not be copied into a fork

**Showed.** A change that copies such a table failed with `0A000`, and the detail `relation "t_pkey" already exists`. So it did in 0.4.0.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** The default needs a copy of the catalogs for the generation in which rows are moved. That has the old table and the new, whose keys have one name.

**Fix.** The new table has no default there for a column whose values are given. A new column whose own default is both volatile and reads the catalogs is not helped by that.

**Test.** The script of this name in `test/bugs/guards`.

**Cost.** None.
