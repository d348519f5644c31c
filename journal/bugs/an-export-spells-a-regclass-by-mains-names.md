# An export spelled a regclass by main's names

**Showed.** A fork swapped two tables' names. Its export named the other table in a `regclass` column. After a plain rename, or with an object of the fork's own, the export succeeded and did not load, or had a number.

**Found by.** The tester of the operator's tools.

**Cause.** `COPY` prints such a value from the real catalogs, which are main's.

**Fix.** The export spells relations, types, functions and schemas from the branch's description, in arrays too. It is refused if a value has an OID that only the branch's catalogs know, such as its own function's.

**Not covered.** These still go by main's present names: `regconfig` and the others, an index or a row type, a field of a composite type, and an array that has several dimensions or does not begin at 1.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** An export reads a table once more for each such column.

**Tried afterwards.** Quoted names, NULLs, zeros, a domain, and arrays of other shapes loaded as written. The fork itself [misread those arrays](a-fork-flattens-an-array-of-regclass.md).

**Fixed later.** [`operating/B-an-export-spells-a-regconfig-or-a-row-type-by-mains-names`](an-export-spells-a-regconfig-or-a-row-type-by-mains-names.md). With a value that names an index, the export does not load even if nothing is renamed, since its rows come before its indexes.
