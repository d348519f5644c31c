# `pg_dump` 18 of a fork failed

**How it showed.** It said that `pg_get_sequence_data` is not supported, unless it left out the rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** That function had no stand-in, and forks were only ever dumped with `--schema-only` in tests.

**Fix.** A stand-in gives the branch's own position.

**Test.** `test/bugs/assorted/D-pg-dump-of-a-fork-fails-unless-it-leaves-out-the-rows`

**Cost.** Nothing.
