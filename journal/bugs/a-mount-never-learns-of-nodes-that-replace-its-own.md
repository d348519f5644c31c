# A mount never learnt of nodes that replaced its own

**How it showed.** Once the nodes that it began with had been replaced, calls in a mount hung and its writes were dropped. So it was with local mounts, the Go client's files and the relay.

**Found by.** The tester of the operator's tools.

**Cause.** A client got up to three doors when it opened a branch, and never asked again.

**Fix.** The file door lists all the nodes, and each process asks it every second (`filewire.LookOut`). A session uses the whole list while all its own doors have failed or gone. The relay drops doors that have gone, and adds the others. The call takes no credentials, so that the relay need hold none. Sending the list with renewals of leases would have missed the relay and idle clients.

**Test.** `test/bugs/operating/C-a-mount-never-learns-of-nodes-that-replace-its-own`

**Cost.** A small call a second for each set of doors in a process. Whoever reaches a file door can read the doors' addresses. A client that is cut off while every node that it knows is replaced stays lost, as does one whose addresses the cluster does not advertise.

**Tried afterwards.** The case waits three seconds before the old node is removed, so it does not cover a replacement that follows a join at once. The first script, which has no such wait, passed in one run.
