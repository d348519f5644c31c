# Settings in the database's URL outranked Tine's own at random

**How it showed.** With `?timezone=…&datestyle=…`, one conflict had two ids, and some exports swapped day and month.

**Found by.** The tester of the operator's tools.

**Cause.** Tine added `TimeZone` beside `timezone`. Both were sent, in a map's order, and the server takes the last.

**Fix.** Tine's settings replace the URL's in any spelling.

**Test.** `test/bugs/operating/B-settings-in-the-database-url-outrank-tines-own-at-random`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
