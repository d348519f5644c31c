# A trigger's whole row was checked against main's later rows

**Showed.** A domain's check read a table as a definer. In a fork, `NEW := ROW(…)` stored an array of it with a value that only main's later row allows.

**Found by.** Whoever fixed [the same for one field](a-triggers-array-of-a-domain-is-checked-against-mains-later-rows.md), by reading.

**Cause.** PL/pgSQL converts a row field by field, and PostgreSQL runs the check on main's table. The refusal knew nothing of the value, so it could not tell that from `SELECT * INTO`, which converts nothing.

**Fix.** The value's query is bound. As the routine runs, it finds the row's fields that have the type, and refuses unless each is given `NULL` or a column or variable that has it already. A declaration's value is judged likewise.
Trying it showed that `'(…)'::t`, `ROW(…)::t` and `jsonb_populate_record(NULL::t, …)` made such values in plain statements too. They are refused.

**Test.** `TestNoValueIsCheckedAgainstMainsRows`, and the script of this name in `test/bugs/guards`.

**Cost.** A row with such a column cannot be filled by `EXECUTE`, `FETCH` or `FOREACH`, or from an anonymous record, since Tine does not see their fields. Use a `record`. Other rows are not affected.

**Not covered.** In a plain statement, a cast to the row type from a variable, or from a value whose type Tine does not know.

**Tried afterwards.** Rows of other tables held under `EXECUTE`, `FETCH` and `FOREACH`. For the checked table, `SELECT * INTO` and `NEW := OLD` held. Besides the cost above, a row from a `record` variable and `jsonb_populate_record` of other fields are refused, and worked before.
