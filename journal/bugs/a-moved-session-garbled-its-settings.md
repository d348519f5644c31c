# A session that moved garbled its settings

**Showed.** After a checkpoint, `José` was mojibake in a session that had changed its encoding.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** Its state was read in the present encoding, and written in the login's.

**Fix.** The state travels as the server's own bytes, in hexadecimal. A custom setting whose name is not ASCII keeps the session where it is.

**Test.** `test/bugs/*/B-a-checkpoint-garbles-the-settings-of-a-session-that-changed-its-encoding`, and `TestASessionMovesOnlyIfItsStateIsExact`.

**Cost.** The state is twice as long.
