# A refused local mount took its branch later

**How it showed.** A local mount's request for a branch was delayed on the way to one node, and another node refused its repeat, since the branch had an owner. After that owner had left, the delayed request arrived. The branch then belonged to a mount that did not exist.

**Found by.** The tester of the clients.

**Cause.** Only a request that succeeded used up its ID.

**Fix.** A client that fails after a lost attempt gives the branch up, uses up the ID with an empty commit, and gives it up again if the attempt got there first. A door that finds the ID used checks who the owner is before it reports success.

**Test.** `test/bugs/files/C-a-refused-local-mount-takes-its-branch-later`.

**Cost.** Two or three more calls after such a failure. If no door answers them, or the request is delayed for over five minutes, it can still take the branch, and `tine release` frees that.

**Tried afterwards.** A tester delayed the request, its reply or both by two to six seconds, in 20 runs: beside an owner that was writing and then left or stayed, on a free branch, and with the mount interrupted as it asked. Each branch was free at the end, and had as many files as its owner had written.
