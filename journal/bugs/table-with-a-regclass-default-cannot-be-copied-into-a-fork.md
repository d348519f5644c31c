# A table with a `regclass` default cannot be copied into a fork

**Showed as:** a change that copies such a table fails with `0A000`, and the detail `relation "t_pkey" already exists`. So it did in 0.4.0.

**Cause:** by reading, the default needs a copy of the catalogs for the generation in which rows are moved. That has the old table and the new, whose keys have one name.

**Open.** Renaming either key there would change the name in a violation. No fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
