# A trigger's array of a domain is checked against main's later rows

**Showed.** In a fork, a trigger assigned text to a column of an array of a domain whose check reads a table. The fork stored a value that only main's later row allows, and refused one that its own row allows.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The refusal of such values](array-of-a-domain-is-checked-against-mains-later-rows.md) looks at statements, not at a trigger's assignments. PostgreSQL runs the check itself, and its `SECURITY DEFINER` function reads main's table.

**Fix.** Before PL/pgSQL assigns a field with such a column's name, or a variable that may be declared like one, it compares the target's type with the column's, and refuses. `NULL`, and a field of the same type, pass.

**Test.** `test/bugs/guards/B-a-triggers-array-of-a-domain-is-checked-against-mains-later-rows`, and `TestNoValueIsCheckedAgainstMainsRows`.

**Cost.** Those assignments fail with `0A000`, and so does a `SELECT` of the column `INTO` such a target.

**Not covered.** [A whole row](a-triggers-whole-row-is-checked-against-mains-later-rows.md), as in `NEW := ROW(…)`.

**Tried afterwards.** Assignments to fields and variables of the same name and other types held. Values that already have the type [were refused too](a-routine-cannot-read-an-array-of-a-domain-into-a-variable.md).
