# A session that moved read its prepared statements' literals again

**Showed.** After a fork the same `EXECUTE` stored another instant, since the session had changed its time zone meanwhile.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** Statements were prepared again under the settings of that moment.

**Fix.** A session stays while a statement with a literal may have been read under other settings, or names the clock. See [the options](../sealed-databases.md#what-could-not-be-carried).

**Test.** `test/bugs/*/B-a-fork-changes-what-a-real-databases-session-has-prepared`, and `TestASessionMovesOnlyIfItsStateIsExact`.

**Cost.** Such a session's fork takes a dump, and it ends when its node stops.
