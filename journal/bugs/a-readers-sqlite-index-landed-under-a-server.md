# A reader's SQLite index landed under a server

**How it showed.** A fork had only read a database, and left a `-shm`. Its merge had a conflict there, and the choice of the source made main's server overwrite two of its own commits.

**Found by.** An independent test (a model's).

**Cause.** The index landed like any file, and the server trusted the shorter one.

**Fix.** [The index is no content](../an-sqlite-database-is-one-thing.md), and a side that has only read a database has not changed it.

**Cost.** A merge reads the logs of a database that the source has touched.

**Test.** `A-a-merge-puts-a-readers-old-sqlite-index-under-a-server-which-overwrites-its-own-commits`.
