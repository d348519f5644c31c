# SQLite in a local mount brought back rows that a reset had stepped over

**How it showed.** A server had opened its log after the checkpoint. After a reset its commits succeeded, but no fork had them. As it exited, it copied the whole log into the database.

**Found by.** An independent trial of the product as a user (a model's).

**Cause.** A file that a reset removes lived on as any removed file does, and its `fsync` succeeded.

**Fix.** That `fsync` fails with `ESTALE`, as in a default mount. SQLite syncs its log at each commit and before it copies it. Plain writes still succeed, so a program's log file does not stop it.

With `synchronous = OFF` SQLite never asks, and nothing tells its copy from any other write.

**Test.** `test/bugs/files/A-sqlite-in-a-local-mount-brings-back-rows-that-a-reset-stepped-over`

**Cost.** None.
