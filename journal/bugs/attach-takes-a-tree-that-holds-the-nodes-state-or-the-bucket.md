# Attach took a tree that held the node's state or the bucket

**How it showed.** With `dir` inside the tree, every fork listed the node's Raft state. With the objects' directory there, main's tree showed a fork's private objects.

**Found by.** The tester of the operator's tools.

**Cause.** Nothing compared the paths.

**Fix.** A node and `tine attach` refuse a store that is, or holds, the other store or `dir`. Links are followed, and bind mounts are not.

**Test.** `test/bugs/operating/B-attach-takes-a-tree-that-holds-the-nodes-state-or-the-bucket`

**Cost.** A cluster with such a config must move the inner directory before it starts.

**Tried afterwards.** It held for relative paths, links, `file://`, `..`, folders that do not exist yet, and one folder as both stores. Siblings with a common prefix, and stores inside `dir`, passed the check.
