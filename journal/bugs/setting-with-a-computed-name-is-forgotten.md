# A setting with a computed name was forgotten

**How it showed.** It was gone once another client had used the backend, and `SET app.tenant = ''` went back to the login's value.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door took a name's first token for the whole, found names in functions by a pattern, and dropped empty values.

**Fix.** A branch's code reports each name. On main the door reads the code, and a session that reaches a computed name keeps its backend. Empty values are kept, and `RESET` is followed by the login's value.

**Test.** `test/bugs/sql/B-setting-with-a-computed-name-is-forgotten` and `B-sessions-that-take-turns-see-only-their-own-state`

**Cost.** Such a session of main holds a connection until it ends.
