# An upsert fires its statement triggers in another order (open)

**Showed.** After an upsert, PostgreSQL fires the statement triggers of `UPDATE` and then those of `INSERT`. A fork fired those of `INSERT` first. It is not a regression.

**Found by.** Whoever tried to break the fixes to upserts.

**Cause.** Not traced.

**Not fixed.** None was tried. Do not let one depend on the other.

**Test.** `test/bugs/sql/B-an-upsert-fires-its-statement-triggers-in-another-order`, marked as open.
