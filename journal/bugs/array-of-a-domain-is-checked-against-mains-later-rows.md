# An array of a domain was checked against main's later rows

**Showed.** A fork stored a value that only a row which main wrote after the fork allows.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** PostgreSQL itself runs a domain's check as it reads an array's elements or a composite's fields, and a `SECURITY DEFINER` function there reads main's real table.

**Fix.** Where a cast to a column's stored type would be refused, so is a statement that gives the column a new value, or compares it with a literal or parameter. `NULL`, and a copy of a column of the same type, still pass.
Checking the elements again on the fork's rows was considered. Main's check would still run first, and reject what only the fork's rows allow.

**Test.** The script of this name in `test/bugs/guards`, and `TestNoValueIsCheckedAgainstMainsRows`.

**Cost.** Those statements fail with `0A000`, and so does any `COPY` into such a table. [A trigger's assignment](a-triggers-array-of-a-domain-is-checked-against-mains-later-rows.md) was caught later.

**Tried afterwards.** A fork still writes and compares arrays and composites of domains whose checks only compute, in PL/pgSQL with a handler too, or read the clock.
