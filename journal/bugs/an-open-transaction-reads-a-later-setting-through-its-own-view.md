# An open transaction read a later setting through its own view

**Showed.** The database was given a custom setting after a session of main began. In one transaction the session made a view that reads it, and found empty text there, not NULL. With a setting of another name it found NULL.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The door reads main's code [on another connection](an-open-transaction-reads-a-later-setting-through-a-new-view.md), which cannot see a view that is not committed.

**Fix.** Such a session notes the settings that may be read by the views, functions, policies and triggers that its transaction declares. If one is the later setting, the next statement that runs anything ends the session with `57P01`.
It need not name the new code, which older views can reach once a function is replaced.

**Test.** `TestAnOpenTransactionIsJudgedByItsOwnCode`, and the script of this name in `test/bugs/sql`.

**Cost.** A session that has met a later setting can be ended in a migration that declares such code, or code with an `EXECUTE`. It passes after reconnecting.

**Tried afterwards.** Six migrations ran in sessions older than a setting, with a busy pool, which does not ensure that each met it. Five committed. One was ended, at the statement after a function whose `RAISE` message had the word "execute".
