# A refresh kept a domain's old default

**Showed.** Main changed a domain's default. After a refresh the fork's catalogs showed the new one, and its rows got the old one.

**Found by.** The tester of clients and migrations.

**Cause.** A column's description holds its domain's default, and its definition does not. So the table counted as unchanged.

**Fix.** A merge into a branch gives each column that has no default of its own that of its merged domain (`withDomainDefaults`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** It held for a domain over a domain, columns with their own default or `DEFAULT NULL`, and columns that the fork added. A merge into main has [an older bug](merge-fills-a-column-added-with-default-null-from-its-domain.md) with the last two together.
