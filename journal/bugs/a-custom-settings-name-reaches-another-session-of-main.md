# A custom setting's name reached another session of main

**Showed.** `current_setting(name, true)` was empty text, and not NULL, after another session's operator had set a computed name, or `ALTER DATABASE` had added one.

**Found by.** The tester of SQL. Whoever fixed it found the same by a cast, a domain, `EXECUTE`, `query_to_xml` and a `DO` block. `set_config($1, $2, true)` was already safe.

**Cause.** PostgreSQL can neither list nor forget custom settings. The door found them by following names from a statement into main's code, and took for harmless whatever it could not follow.
And a change of the database's settings closed every connection that lacked the new one.

**Fix.** What the door cannot follow now counts against sharing. Code that is reached without a name counts for every statement. A connection that has run DDL, a block, or code that executes a text serves nobody else.
Older connections go on serving older sessions. One that must take a newer connection is ended, with `57P01`, by the first statement that might read the new setting.

No way was found to log in without a setting that `ALTER DATABASE` gives: an option can change its value, but not remove it.

**Still possible.** Functions in C are not seen. Code that a direct client has just created was [fixed later](new-code-of-main-leaves-a-setting-to-another-session.md).

**Test.** `internal/door/sql/custom_test.go` and `test/bugs/sql/B-a-custom-settings-name-reaches-another-session-of-main`.

**Cost.** More new connections on main, once more than `pool_size` clients run such statements. If an operator, cast or domain reaches code that sets a computed name for the session, every session of main holds a connection.

**Tried afterwards.** A function that a direct client has just created still passed its name on, which is [fixed](a-new-functions-custom-setting-reaches-another-session-of-main.md).
The fix brought a new bug: once main had a function that reads a new setting, an older session was ended at a plain `SELECT` of a table. That is [fixed](adding-a-custom-setting-ends-sessions-that-never-read-it.md).
Inserts through a trigger with `EXECUTE` fell from 4,811 to 284 a second with 300 clients, and held at about 6,500 with 20 (pgbench, one run of 8 s each, on a busy machine). None failed.
