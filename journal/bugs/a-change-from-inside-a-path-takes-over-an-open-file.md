# A change from inside a path took over an outside program's open file

**How it showed.** A grader had a file open whose hard link lay in an agent's `--path`. After the agent's edit, the grader's synced writes went to the agent's file. A second mount could also take the grader's lock.

**Found by.** An independent test of the clients (a model's).

**Cause.** The edit makes two files, and the outside gets a new number. A mount follows an open file, and keeps its lock, by the old one.

**Fix.** The new number is derived from the old, so a mount knows the file at its path for the same. If that name has gone too, the descriptor goes stale. Other mounts' locks on the old number are ended.

Renumbering the inside instead would stop a local mount there, which has already accepted changes under the old number.

One way is left open. To the kernel both names are one inode, and it does not say by which a file was opened. A mount that last looked up the inside name follows that.

**Test.** `test/bugs/files/A-a-change-from-inside-a-path-*`

**Cost.** None.
