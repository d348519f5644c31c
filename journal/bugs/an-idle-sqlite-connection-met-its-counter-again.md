# An idle SQLite connection met its counter again

**How it showed.** After a reset or rebase its next commit brought old rows back, or wrote to another table.

**Found by.** Independent tests of the mounts (a model's).

**Cause.** Outside WAL mode SQLite trusts its cache and its schema while two counters in the header stand. Two histories can have the same numbers.

**Fix.** While SQLite has its lock, a default mount shows an unused number for one that a connection may know with other contents. The branch's bytes change only with SQLite's next commit.

**Tests.** `TestAnIdleConnectionTellsSiblingsApart` and `test/bugs/files/A-an-idle-sqlite-connection-*`

**Left.** [Local mounts](../sqlite-across-a-reset.md#left). By reading, also the schema in WAL mode, where its counter lies under the log's checksums, and after a merge, which the mount cannot tell from another mount's commit.

**Cost.** Until that commit each transaction reads the first page again. `PRAGMA schema_version` can skip numbers.
