# A routine cannot read an array of a domain into a variable

**Showed.** A domain's check read a table as a definer. In a fork, `SELECT codes INTO v`, for a `v item.codes%TYPE`, failed with `0A000`. So did a `FOR` loop over that column, and a trigger's `NEW.codes := COALESCE(NEW.codes, OLD.codes)`.

**Found by.** Whoever tried to break the fix to [a trigger's array of a domain](a-triggers-array-of-a-domain-is-checked-against-mains-later-rows.md), which caused it.

**Cause.** `BeforeConverting` spares only `NULL` and a plain copy of a field. Other values that already have the type would not be checked either, but it does not know their types.

**Open.** No fix was tried. The fix that caused it stays, since it ended a wrong answer. A variable that is an array of the base type works.

**Test.** `test/bugs/guards/D-a-routine-cannot-read-an-array-of-a-domain-into-a-variable`, marked as open.
