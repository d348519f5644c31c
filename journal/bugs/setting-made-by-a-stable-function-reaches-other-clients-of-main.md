# A setting that a STABLE or compiled function made reached other clients of main

**How it showed.** A new client read another's `app.tenant`, and searched with its similarity limit.

**Cause.** The door trusted every function that was not volatile or was compiled.

**Fix.** A backend of main is wiped whenever it changes hands. So that the session keeps its own setting, only PostgreSQL's functions and immutable ones are trusted, and if any view, trigger, default or function of main's can change a setting, each transaction is followed by a capture.

**Test.** `test/bugs/sql/B-setting-made-by-a-stable-function-reaches-other-clients-of-main`

**Cost.** A backend that changes hands is reset, which costs a round trip. Captures are more frequent.
