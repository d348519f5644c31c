# A routine could not read an array of a domain into a variable

**Showed.** A domain's check read a table as a definer. In a fork, `SELECT codes INTO v`, for a `v item.codes%TYPE`, failed with `0A000`. So did a `FOR` loop over that column, and a trigger's `NEW.codes := COALESCE(NEW.codes, OLD.codes)`.

**Found by.** Whoever tried to break the fix to [a trigger's array of a domain](a-triggers-array-of-a-domain-is-checked-against-mains-later-rows.md), which caused it.

**Cause.** The refusal spared only `NULL` and a plain copy of a field. It did not know the types of other values.

**Fix.** The value's query is bound, as for [a whole row](a-triggers-whole-row-is-checked-against-mains-later-rows.md). A column or variable of the same type passes, and so does a `COALESCE`, `CASE` or subquery of those.

**Test.** `TestNoValueIsCheckedAgainstMainsRows`, and the script of this name in `test/bugs/guards`.

**Cost.** None. What comes from `EXECUTE`, `FETCH` or a call is still refused.
