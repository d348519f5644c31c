# SQLite in a local mount brought back rows that a reset had stepped over

**How it showed.** A server had opened its log after the checkpoint. After a reset its commits succeeded, but no fork had them. As it exited, it copied the whole log into the database.

**Found by.** An independent trial of the product as a user (a model's).

**Cause.** A file that a reset removes lived on as any removed file does, and its `fsync` succeeded.

**Fix.** That `fsync` fails with `ESTALE`, as in a default mount. SQLite syncs its log at each commit and before it copies it. Plain writes still succeed, so a program's log file does not stop it.

That was not enough, as a second tester (a model) showed. A rollback reads its journal with no sync, and so does the copy with `synchronous = OFF`. So in both kinds of mount, a file that a move has removed cannot be read if its name ends in `-journal` or `-wal`.
Refusing reads of every such file would kill a program that was built since the checkpoint. Another database's log is therefore not covered.

**Test.** `test/bugs/files/A-sqlite-in-a-local-mount-brings-back-rows-that-a-reset-stepped-over`, `test/bugs/files/A-sqlite-*-writes-stepped-over-pages-after-a-reset`

**Cost.** None.
