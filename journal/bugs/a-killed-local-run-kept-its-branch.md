# A killed local run kept its branch while a child lived

**How it showed.** After `tine run --local` was killed by a timeout, every later local mount was refused, for as long as a grandchild stayed in the tree.

**Found by.** The tester of the clients and connectors.

**Cause.** The mount process only detached the mount, and gave the branch up when the kernel ended the connection.

**Fix.** It sends the changes and gives the branch up first. The survivors' calls then fail.

**Test.** `test/bugs/files/C-a-killed-local-run-keeps-its-branch-while-a-child-lives`, and `C-a-killed-run-keeps-its-branch-if-the-mount-process-began-in-another-namespace`, where the mount process cannot see the mount to detach it.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
