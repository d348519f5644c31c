# Read-only credentials ended a writer's session

**Showed.** `pg_terminate_backend` from a scorer rolled back the open transaction of a client that may write.

**Found by.** Two independent tests (models').

**Cause.** The right to signal went by the branch alone.

**Fix.** A read-only session may signal only itself, and gets `42501` otherwise. The door holds it to that, so a forged notice does nothing. Such a session also no longer sees the statements of real databases, which it cannot open.

**Test.** `sql/A-read-only-credentials-end-a-writers-session` and `-transaction`.

**Cost.** None.
