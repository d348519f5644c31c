# SQLite across mounts was damaged when a process died

**Showed.** Commits were lost, or half a transaction was kept.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Giving up a claim committed only the locked file, and not its journal or WAL. A journal that was just made also hid another mount's.

**Fix.** All of the mount's drafts are committed before a claim is dropped or shared. See also `open-new-file-hides-another-mounts-write.md`.

**Test.** `test/bugs/files/A-sqlite-across-mounts-is-damaged-when-a-process-dies`

**Cost.** An unlock waits for the mount's other unclosed files.

**Tried afterwards.** Writers in two mounts were killed 99 times with `synchronous=OFF`, in TRUNCATE, PERSIST, WAL and DELETE (mapped) modes. Each database ended intact, with no half transaction and no fewer commits than were acknowledged.
