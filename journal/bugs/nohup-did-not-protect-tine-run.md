# nohup did not protect the command of tine run

**How it showed.** The job died at a hangup.

**Found by.** The tester of the clients and connectors.

**Cause.** Listening for the signal undid its being ignored.

**Fix.** `tine run` leaves it ignored.

**Test.** `test/bugs/assorted/D-nohup-does-not-protect-the-command-of-tine-run`.

**Cost.** None.

**Tried afterwards.** Under `nohup`, a hangup of both `tine run` and its command ended neither, and the write was kept. Without it, the signal was passed on.

**Tried afterwards.** Under `nohup`, a hangup of the whole process group left the command and its writes whole, in both kinds of mount. Without it the command ended with 129, and `SIGTERM` was still passed on. An ignored `SIGINT` or `SIGQUIT` is still not inherited, as before the fix.
