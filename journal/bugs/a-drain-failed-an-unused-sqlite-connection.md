# A drain failed an unused SQLite connection

**How it showed.** A pool had opened a database with commits in its log, and had run nothing. Its fork moved to another row host, and the connection failed.

**Found by.** An independent test (a model's).

**Cause.** A default mount takes a log that it has never looked up for one that the move has brought. It was told that a relocation is a rebase.

**Fix.** The door says when only relocations have come between, which bring no file.

**Left.** A true rebase still fails such a connection, since the old branch's log can no longer be read.

**Cost.** None.

**Test.** `test/bugs/files/D-a-drain-fails-an-sqlite-connection-*`
