# Pinned sessions used up main's pool

**How it showed.** Sessions of main that called a function which sets a computed name each kept a connection, until no client of that node could run even `SELECT 1`. Temporary tables and advisory locks did the same.
A function that only built an `UPDATE` from pieces, or ran `format('SET ROLE %I')`, counted as such a function.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The door found only afterwards that a session was pinned, and then let it keep a connection of those reserved for brief work. Nothing evicts main's sessions for main's sake.
It took any literal that starts with `SET` for a statement.

**Fix.** A statement that may pin waits for a lasting lease beforehand. Inside a transaction it cannot wait, and fails with `53300` if pinned sessions have all but the reserve. A literal after one that begins an `UPDATE` or `ALTER` starts no statement.

**Test.** `TestPinnedSessionsOfMainLeaveRoomForTheRest` in `internal/door/sql`.

**Cost.** With the default pool, 75 sessions of main on one node can be pinned. Code is still reached by name alone, so naming a column that has the name of such a function pins too.
A temporary table that a function makes is still found only afterwards.
