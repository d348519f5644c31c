# An episode's fork expired after a long command

**How it showed.** With a `ttl` of 10 s, it was gone 5 s after a command of 9 s.

**Found by.** An independent test of the clients (a model's).

**Cause.** The adapter renewed only before each command.

**Fix.** It renews for the command's timeout as well, and again afterwards.

**Test.** `test/bugs/assorted/D-an-episodes-fork-expires-before-its-time-after-a-long-command`.

**Cost.** One more call for each command.
