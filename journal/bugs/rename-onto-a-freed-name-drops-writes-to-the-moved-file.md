# Writes to an open file vanished after its old name was reused

**Showed.** One mount rotated a log, the other renamed a file to its old name, and its later writes to the log succeeded into nothing.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The mount trusted its own idea of which file had that name, and took the log for removed.

**Fix.** An unlink or rename that would take an open file's last name says so in the commit (`Op.Victim`). If another client has moved, replaced or linked it, the door refuses, and the mount finds the file and tries again.

**Test.** `test/bugs/files/A-rename-onto-a-freed-name-drops-writes-to-the-moved-file`

**Cost.** A field in the protocol.

**Tried afterwards.** Seven changes by another mount (rotating, linking, replacing, moving the directory), each followed by a rename, unlink or truncation of the name, with and without unsent writes: 56 cases. All left the same files as a plain directory. The 16 in which the other mount had removed the open file gave `ESTALE` at `fsync`.
