# A `RESET` took a snapshot

**Showed.** `RESET x; BEGIN ISOLATION LEVEL REPEATABLE READ` failed with `25001` if the login had given a search path, a custom setting or a value beyond ASCII.

**Found by.** It was a known issue with no case.

**Cause.** The door put such a value back by a query.

**Fix.** It uses `SET` wherever that stores the same text. A path such as `a,b` is still open.

**Test.** `sql/D-a-level-cannot-be-set-after-the-reset-of-a-logins-setting`.

**Cost.** None.
