# A local mount trusted the index that a move brought

**How it showed.** Main had an SQLite database open in WAL mode. After a rebase a branch's idle connection overwrote main's commit. After a reset it died of `SIGBUS`.

**Found by.** An independent test of the clients (a model's).

**Cause.** SQLite never syncs its `-shm`, so main's was stale or short. Only a default mount emptied it.

**Fix.** If a move changes the log or index, and the index is locked, a local mount empties that at the same instant, and never shortens it. An empty log gets a header that no connection has seen. A rebase that changes the log also cuts transactions.

**Tests.** `test/bugs/files/A-in-a-local-mount-sqlite-*`

**Left.** By reading: nothing is emptied if the mount process cannot see the program's lock.

**Cost.** Such a move reads `/proc/locks` again, and leaves the index edited.
