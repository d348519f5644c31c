# One fork took its siblings' advisory locks

**Showed.** With 40 sessions of one fork holding locks, a sibling could take none.

**Found by.** Whoever first bounded those locks, by reading.

**Cause.** Past half of the server's table each session could still take its own share, and a branch can have a thousand sessions. The server's keys did not say whose they were.

**Fix.** The top 16 bits of a key are now a mark of the branch. Past a half, that share is the whole branch's, so one branch leaves a quarter of the table to the others. Enough greedy branches can still fill that.

**Test.** `test/bugs/sql/C-one-fork-takes-its-siblings-advisory-locks`

**Cost.** Two keys of one branch collide one time in 2^48, not 2^64.
