# Writes to an open file vanished after its old name was reused

**Showed.** One mount rotated a log, the other renamed a file to its old name, and its later writes to the log succeeded into nothing.

**Cause.** The mount trusted its own idea of which file had that name, and took the log for removed.

**Fix.** An unlink or rename that would take an open file's last name says so in the commit (`Op.Victim`). If another client has moved, replaced or linked it, the door refuses, and the mount finds the file and tries again.

**Test.** `test/bugs/files/A-rename-onto-a-freed-name-drops-writes-to-the-moved-file`

**Cost.** A field in the protocol.
