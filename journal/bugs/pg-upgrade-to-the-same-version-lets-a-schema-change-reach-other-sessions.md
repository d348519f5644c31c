# After pg_upgrade to the same version, a schema change could reach other sessions

**How it showed.** A fork's default could call `pg_stat_get_*` again, and `pg_terminate_backend` was granted to the public.

**Found by.** A tester of the fix named under Cause.

**Cause.** The [fix for pg_upgrade](pg-upgrade-fails-once-a-fork-has-changed-its-schema.md) kept those revocations out of dumps, and made them again only when the version had changed.

**Fix.** Each use of a scratch database asks whether the right is still revoked, and sets it up again if not.

**Test.** `test/bugs/operating/A-pg-upgrade-to-the-same-version-lets-a-schema-change-reach-other-sessions`

**Cost.** None.
