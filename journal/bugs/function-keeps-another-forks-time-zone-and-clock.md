# A function kept another fork's time zone and `'now'`

**How it showed.** A new session in UTC counted by Tokyo's midnight, and had a `'now'` from before it connected.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PL/pgSQL reads literals once for each backend, and all forks share the copies of functions.

**Fix.** Each backend records under which settings its functions ran. It discards its plans for a client with other settings, and for any other client once a function has run under changed settings or in a schema whose functions have a clock literal. Main's discard them whenever they change hands.

**Test.** `test/bugs/sql/B-function-keeps-another-forks-time-zone-and-clock`

**Cost.** Those statements are planned again.
