# A row host misreads a `regclass` inside a composite

**Showed.** A composite value of main's named an extension's view. A fork on a row host read a number there.

**Found by.** Whoever fixed [a plain `regclass`](a-row-host-misreads-a-regclass-of-an-extensions-relation.md).

**Cause.** The host checks only columns that are themselves a `regclass` or an array of them.

**What failed.** A fix checked them at any depth, and looked up what the type is made of for each value. A tester found that after main wrote 100,000 such composites, a new fork waited 16 s to read any other table, where it had waited 2 s. On PostgreSQL 15 it was over 75 s.
That holds up every fork of the host, whatever the values name, so the fix was undone. Looking the type up once for each field would end the wait, and was not built.

**Test.** The script of this name in `test/bugs/sql`, marked as open.

**Since then.** [Such a column is refused](../stored-object-numbers.md).
