# An array of a domain is checked against main's later rows

**Showed as:** a fork stored a value that only a row which main wrote after the fork allows.

**Cause:** PostgreSQL itself runs a domain's check as it reads an array's elements, and a `SECURITY DEFINER` function there reads main's real table.

**Open.** A cast to such a domain is refused. A value that is written to a column has no cast to refuse, and no fix was tried.

**Test:** the script of this name in `test/bugs/guards`.
