# A row host misread a `regclass` inside a composite

**Showed.** A composite value of main's named an extension's view. A fork on a row host read a number there.

**Found by.** Whoever fixed [a plain `regclass`](a-row-host-misreads-a-regclass-of-an-extensions-relation.md).

**Cause.** The host checked only columns that are themselves a `regclass` or an array of them.

**Fix.** It checks them at any depth, and refuses the table in the same words. `sql/D-a-row-host-refuses-a-regclass-of-an-extensions-relation` asks for such a table to be read, and is open.

**Not covered.** By reading: rows that a host copied under an earlier release.

**Test.** The script of this name in `test/bugs/sql`. It takes the right name or the refusal.

**Cost.** For each such value that it copies or pulls, a host looks up what the type is made of. Other tables pay one look at their columns when the host reloads its list.

**Tried afterwards.** Tables with and without a key, with NULLs and a domain over an array of composites, were followed while they named only PostgreSQL's catalogs. They were refused once a pull brought the view's name.

**Tried afterwards.** A tester upgraded a row host that the build before had made. Its forks read as before, and tables without such a field were pulled as fast, on PostgreSQL 18 and 15. But after main wrote 100,000 such composites, a new fork waited 16 s to read another table, where it had waited 2 s. PostgreSQL 15 was slower still.
