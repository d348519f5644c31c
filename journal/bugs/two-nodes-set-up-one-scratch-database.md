# Two nodes set up one scratch database, and deadlocked

**How it showed.** Sixteen siblings ran SQLAlchemy at once, and two got "deadlock detected" from a query of the catalogs, at the same instant.

**Found by.** `TestApplications`, once. The server's account of the deadlock had scrolled away. The door repeats a client's own statement, and two sessions share a failure only in work that a node does for both, which led to the scratch databases.
The test below then deadlocked every time, but that this was the same deadlock is an inference.

**Cause.** Both nodes found a scratch database missing, and set it up in turn. The second replaced the view `tine.present`, and then waited for the lock on `tine.turn`. The first held that lock by now, and went on to read the view.

**Fix.** A set-up takes the turn before it replaces anything.

**Test.** `TestASecondSetUpWaitsBehindTheDatabasesUser`
