# A merge fails while clients fill its row host (open)

**Showed.** With clients holding every connection of a row host, the merge of a fork on it failed after 30 s with "too many clients already".
Its calls failed so too if they filled main's server, since the copy between servers opens a connection there. With neither full it landed.

**Found by.** Whoever fixed [the same for main's server](forks-and-merges-fail-while-clients-fill-the-server.md), by reading. The tester of the known issues made it happen.

**Cause.** A node keeps no connection to a row host in reserve, since every node would hold them on every host.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/core`, marked as open. It makes the call three times, and does not wait for the command's 30 s.
