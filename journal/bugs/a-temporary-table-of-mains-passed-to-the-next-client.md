# A temporary table of main's passed to the next client

**Showed.** After `SELECT … INTO "pg_temp".t` on main, another client could read the table. `(7::bigint).pg_advisory_lock` likewise left its lock behind.

**Found by.** An independent test (a model's).

**Cause.** A transaction that read as plain spared its backend the wipe, and the door missed those spellings.

**Fix.** The door reads both. And the proof of a plain transaction now has the server look for temporary objects and let go of advisory locks, whatever the text said.

**Test.** `test/bugs/*/B-a-temporary-table-of-mains-passes-to-the-next-client`, and `TestSpellingsOfSessionState`.

**Cost.** Two calls in the proof, and an index lookup on a backend that has ever had a temporary object.
