# A fork for another host failed beside a real database's session

**Showed.** With an open transaction it was refused for a false reason. With a client and a large database, each repeat ran out of time and left a load running.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** Only a sealed database is shipped, and its parent's next statement replaces that one.

**Fix.** The fork waits for the sessions, and otherwise names what keeps one. A copy stops once its database has been claimed. The large database is not fixed: that needs a call that lasts as long as the copy. Its error now says to fork a snapshot.

**Test.** `test/bugs/*/D-a-fork-for-another-host-is-refused-while-a-real-databases-session-cannot-leave`, and `test/bugs/*/C-a-fork-for-another-host-never-succeeds-while-a-large-real-database-is-in-use`, which is open.

**Cost.** None.
