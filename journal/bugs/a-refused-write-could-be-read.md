# A write that a mount had refused could be read

**How it showed.** After a reset, a busy SQLite connection with `journal_mode = TRUNCATE` failed for minutes on end. It read a first page that spoke of eight, in a file of four.

**Found by.** The author of [the rule for SQLite](../sqlite-across-a-reset.md) (a model), once, while trying it in other modes. That run was not repeated; the test shows the cause that fits it.

**Cause.** The kernel copies a write to its pages before it asks the mount. Linux 7.3 keeps those whatever the answer. Both kinds of mount had assumed that it drops them.

**Fix.** A mount has the pages dropped before it refuses an overwrite, for whatever reason.

**Test.** `TestAWriteThatAResetHasBarredIsNotRead`

**Cost.** A notice for each refused overwrite, and 3 ms if the write has a page locked.
