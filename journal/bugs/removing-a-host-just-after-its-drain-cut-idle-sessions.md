# Removing a host just after its drain cut idle sessions

**Showed.** `host remove` straight after `host drain` ended the idle connections of the branches that had moved, with `08006`.

**Found by.** An independent test (a model's).

**Cause.** A door sends idle sessions after their branch up to 200 ms after a move. If the old server closed first, it ended all that were still there.

**Fix.** It keeps a closed server for up to five seconds while sessions that hold none of its backends follow their branches.

**Test.** `test/bugs/operating/D-removing-a-host-just-after-its-drain-cuts-idle-sessions`.

**Cost.** None.
