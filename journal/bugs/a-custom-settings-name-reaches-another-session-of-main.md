# A custom setting's name reaches another session of main (open)

**How it shows.** `current_setting(name, true)` is empty text, and not NULL, after another session's operator has set a computed name, or `ALTER DATABASE` has added one.

**Cause.** PostgreSQL can neither list nor forget custom settings. The door finds them by the names in a statement, which an operator's function lacks. A connection that logs in later has the database's new ones.

**Not fixed.** Only a connection for each session would be exact. No change was tried.

**Test.** `test/bugs/sql/B-a-custom-settings-name-reaches-another-session-of-main`
