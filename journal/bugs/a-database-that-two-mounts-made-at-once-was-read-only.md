# A database that two mounts made at once was read-only

**How it showed.** SQLite said "attempt to write a readonly database".

**Found by.** `make promises`, three times in runs 51 and 52. A rebase and a new fix were suspected first. But each error was beside its database's first commit.

**Cause.** Each mount gave the new file a number, and committed it later. The second then took the first's number, and SQLite refuses a database whose number has changed.

**Fix.** A file that is made to be read and written, with no truncation, is committed before `open` returns. SQLite's journals are not, since a lock guards them.

**Test.** `TestAFileThatTwoMountsMakeToShareKeepsItsNumber`

**Cost.** One more commit for each such new file.
