# A setting that a STABLE or compiled function made reached other clients of main

**How it showed.** A new client read another's `app.tenant`, and searched with its similarity limit.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door trusted every function that was not volatile or was compiled.

**Fix.** A backend of main is wiped whenever it changes hands. So that the session keeps its own setting, only PostgreSQL's functions and immutable ones are trusted, and if any view, trigger, default or function of main's can change a setting, each transaction is followed by a capture.

**Test.** `test/bugs/sql/B-setting-made-by-a-stable-function-reaches-other-clients-of-main`

**Cost.** A backend that changes hands is reset, which costs a round trip. Captures are more frequent.

**Tried afterwards.** Twelve sessions in ten ways, counting connections against 0.4.0: see `pinned-sessions-use-up-mains-pool.md`. `set_config($1, $2, true)` on main keeps a connection from all other sessions, where 0.4.0 shared one; the session is not pinned.
