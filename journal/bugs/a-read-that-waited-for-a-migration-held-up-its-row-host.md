# A read that waited for a migration held up its row host

**Showed.** A fork's first read waited for main's new column, and its session was then ended.

**Found by.** An independent test (a model's).

**Cause.** The statement's tables were surveyed in its transaction before the wait, and the follower needed those locks.

**Fix.** While its host is behind, a query is translated without advice, waits for its tables, and is then advised.

**Test.** `test/bugs/*/D-on-a-row-host-a-read-that-waits-for-mains-migration-is-ended-once-that-commits`.

**Cost.** A second look in the cache, only while the host is behind.
