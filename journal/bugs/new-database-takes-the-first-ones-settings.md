# A new database took the first one's settings

**How it showed.** It had main's `ALTER DATABASE … SET` of the time zone and search path, and its first CREATE TABLE failed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A cut kept only the values that a session of main's database gets.

**Fix.** It also keeps what those of the database's own settings are in the server's `postgres` database, and a database with no template takes those.

**Test.** `test/bugs/assorted/B-new-database-takes-the-first-ones-settings`

**Cost.** One more connection when main's settings change. Cuts from before the next such change or reload lack the entry, and behave as before.
