# An export spells a regprocedure by main's names

**Showed.** After a fork, main swapped two functions' names. The fork's export loaded, and its `regprocedure` value named the other function. An index in a `regclass`, a row type in a `regtype`, a `regconfig` and a `regclass` in a composite type were written by main's later names too.

**Found by.** Whoever fixed [the same for tables](an-export-spells-a-regclass-by-mains-names.md), by reading. The tester of the known issues made it happen.

**Cause.** `COPY` prints these values from the real catalogs. A description has no signature in the form that `regprocedure` reads, and no OID of an index or a row type.

**Fix.** A `regprocedure` takes its name from the branch's description, and its arguments' types from main's function.

**Not covered.** The names of those types, a function that main has dropped, and the other kinds of value above still go by main's present names.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** Two lookups for each such value in an export.
