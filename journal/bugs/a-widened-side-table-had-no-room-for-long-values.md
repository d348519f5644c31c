# A widened side table had no room for long values

**Showed.** After a longer `varchar`, main could not update or delete a row with a long value: "row is too big". A row host stopped following.

**Found by.** An independent test (a model's).

**Cause.** The widening wrote `atttypmod` directly. `ALTER TABLE` would also have added a TOAST table. Any later `ALTER TABLE` under a weaker lock then failed, as it could not add one.

**Fix.** `tine.widen_fields` follows the write with an `ALTER TABLE` that does nothing else. An upgrade does the same for each side table that needs it, on main and on row hosts.

**Test.** `main/D-main-cannot-change-a-long-value-in-a-column-that-it-has-widened`, `main/C-a-row-host-stops-following-once-main-has-widened-a-column` and `operating/D-tables-that-an-earlier-release-widened-take-no-long-value`, in `test/bugs`.

**Cost.** Up to two more statements under the widening's lock.
