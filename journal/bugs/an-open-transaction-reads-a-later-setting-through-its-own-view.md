# An open transaction reads a later setting through its own view (open)

**Showed.** The database was given a custom setting after a session of main began. In one transaction the session made a view that reads it, and found empty text there, not NULL. With a setting of another name it found NULL.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The door reads main's code [on another connection](an-open-transaction-reads-a-later-setting-through-a-new-view.md), which cannot see a view that is not committed.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
