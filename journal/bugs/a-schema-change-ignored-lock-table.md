# A schema change ignored LOCK TABLE

**Showed.** Rows changed, and tables were dropped, under another session's `SHARE` lock.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** DDL took only the branch's writers' lock, which `LOCK` joined only from `SHARE ROW EXCLUSIVE` up.

**Fix.** `LOCK` joins it from `ROW EXCLUSIVE` up. Every mode also shares a key of the table that a change of its columns, name or storage takes whole.

**Test.** `sql/B-a-schema-change-ignores-another-sessions-lock-table`, `TestInterleavedSessions`.

**Cost.** Such a `LOCK` held up unrelated DDL, as a write does, so it [now has keys of its own](lock-table-held-up-changes-of-other-tables.md).
