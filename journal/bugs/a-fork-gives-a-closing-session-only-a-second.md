# A fork gave a closing session only a second

**Showed.** It was not seen. On a busy server, a fork could be refused with "a session is connected" after its client had closed that session.

**Found by.** Reading `TestAForkIsOfOneInstant`, which needs a login, an update and the end of a process to fit in that wait.

**Cause.** The copy of a real database waited one second for its sessions to leave, and the refusal is not one that a client repeats.

**Fix.** It waits five, as PostgreSQL's own copy and the door's `DROP DATABASE` do. A true refusal comes four seconds later, and logins to that branch's real databases wait meanwhile.

**Test.** None of its own.
