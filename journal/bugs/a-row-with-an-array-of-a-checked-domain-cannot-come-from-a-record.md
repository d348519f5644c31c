# A row with an array of a checked domain cannot come from a record (open)

**Showed.** A domain's check reads a table as a definer, and a table has an array of it. In a fork, assigning a `record` to a variable of the table's type fails with `0A000`. So does `jsonb_populate_record` of a stored row, even for other fields. Both worked before [the fix for a whole row](a-triggers-whole-row-is-checked-against-mains-later-rows.md).

**Found by.** Whoever tried to break that fix.

**Cause.** What the record or the JSON holds is not known beforehand, so it might be a new value that main's rows would judge.

**Not fixed.** None was tried. Keep the row in a `record`, or select it straight into the variable. The fix stays, since it ended a check against main's later rows.

**Test.** `test/bugs/guards/D-a-row-with-an-array-of-a-checked-domain-cannot-come-from-a-record`, marked as open.
