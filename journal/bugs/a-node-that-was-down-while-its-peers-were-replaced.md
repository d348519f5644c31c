# A node that is down while its peers are replaced never rejoins (open)

**How it showed.** One of three nodes was stopped, and the other two were replaced. Started with the new ones as its peers, it waited for the old.

**Found by.** The tester of the operator's tools.

**Cause.** A starting node wants a majority of the nodes in its own registry to vouch for its disk.

**Fix.** None. Asking the config's peers too would change who makes up that majority, on which the rule for old disks rests, and nodes that never heard from this one cannot vouch for it. Started with an empty directory, it rejoins; that was run once. The case also waits six seconds before each removal: without that, `tine cluster remove` twice outlasted 90 s, which is not traced.

**Test.** `test/bugs/operating/C-a-node-that-is-down-while-its-peers-are-replaced-never-rejoins`, marked as open.

**Cost.** None.
