# An overtaken merge waits to drop a table that main has just made

**How it showed.** With DDL running on main beside merges that alter other tables, main's statements failed with `40P01`. The log showed a merge making again an index that main had just dropped.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A merge reads main's schema again between its steps, and took what others had changed meanwhile for work still to do. Its last check rolled all that back, but it had waited for those tables by then.
And a merge that had been overtaken twice holds off all DDL, while it may wait for a table that such DDL has. PostgreSQL then failed whichever had waited a second first.

**Fix.** A merge starts again as soon as it reads another's change. Main's DDL waits ten seconds before it looks for that deadlock, by when the merge has given way.

**Test.** `test/bugs/main/C-overtaken-merge-waits-to-drop-a-table-that-main-has-just-made`, and `TestMainsDDLWinsADeadlockWithAMergeThatHoldsItOff`.

**Cost.** One more query for each step of a merge that alters main. Beside three sessions of unceasing DDL, merges that bring code now wait for a pause: one ended in 40 s, where eight had in 45 s by failing that DDL.
