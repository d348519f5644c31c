# FROM CURRENT took the scratch session's settings

**Showed.** A function landed with another search path, and with row security off.

**Found by.** An independent test of migrations (a model's).

**Cause.** The clause was evaluated in the scratch database.

**Fix.** The client's values are spelled into the statement, which is refused if its routine has changed one since.

**Test.** `test/bugs/rights/B-a-forks-function-lands-with-other-settings-than-it-took-from-current`, `test/bugs/rights/B-a-function-takes-a-setting-from-before-its-block-set-it`.

**Cost.** A question to the session for each such clause.
