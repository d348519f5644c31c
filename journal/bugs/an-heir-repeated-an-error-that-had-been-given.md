# An heir repeated an error that had been given

**How it showed.** A program had been told that a reset dropped its store. The mount process died, and the program's next `msync` failed too.

**Found by.** `TestRealProgramsWorkThroughMoves`, once it [left stores unsynced at a reset](../old-bugs-put-back.md).

**Cause.** A journal's record with no error did not clear the one that an earlier record of that file had. That held for every error in both kinds of mount.

**Fix.** It does.

**Test.** `TestAnHeirDoesNotRepeatAnErrorThatWasGiven`

**Cost.** None.
