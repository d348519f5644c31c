# A refused attach left its triggers in the database

**How it showed.** On another cluster's stores the dry run exited 0, and the attach failed only after the install.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A used store was no problem to the check, and a node looked at it last.

**Fix.** It is a problem unless the node's directory holds a cluster, and a node checks its stores before it installs anything.

**Test.** `test/bugs/operating/D-refused-attach-leaves-its-triggers-in-the-database`

**Cost.** Nothing.
