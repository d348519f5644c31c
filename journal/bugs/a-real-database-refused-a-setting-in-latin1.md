# A real database refused a setting in LATIN1

**Showed.** `SET app.tenant = 'José'` failed with `XX000`.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The door parses each `SET` and `GRANT`, with a parser that takes only UTF-8.

**Fix.** It parses them with other bytes replaced, since it judges only their ASCII, and passes the text on as it came.

**Test.** `test/bugs/*/D-a-real-database-refuses-a-setting-in-latin1`.

**Cost.** None.
