# `SET LOCAL client_encoding` let a string run as SQL

**Showed as:** under GBK a backslash in a string became half of a character, so the rest of the string ran unrewritten, and read a sibling's statement.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** the door learned of an encoding only from the server's report at the end of a message, by when a local setting had been undone.

**Fix:** `control.CheckSet` refuses any encoding but UTF8 and SQL_ASCII before the statement runs. `set_config` and functions refused it already.

**Test:** `test/bugs/guards/A-local-client-encoding-lets-text-past-the-rewriter`.

**Cost:** none. Such a `SET` used to end the session, and is now an error.
