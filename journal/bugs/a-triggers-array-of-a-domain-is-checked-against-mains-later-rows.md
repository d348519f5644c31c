# A trigger's array of a domain is checked against main's later rows

**Showed.** In a fork, a trigger assigned text to a column of an array of a domain whose check reads a table. The fork stored a value that only main's later row allows, and refused one that its own row allows.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The refusal of such values](array-of-a-domain-is-checked-against-mains-later-rows.md) looks at statements, not at a trigger's assignments. PostgreSQL runs the check itself, and its `SECURITY DEFINER` function reads main's table.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/guards/B-a-triggers-array-of-a-domain-is-checked-against-mains-later-rows`, marked as open.
