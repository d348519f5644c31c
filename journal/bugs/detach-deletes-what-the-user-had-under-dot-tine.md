# Detach deleted the user's own files under .tine/

**How it showed.** Attach hid them, and detach removed them and exited 0.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Attach looked only for blobs, and the purge removed the whole prefix.

**Fix.** Attach refuses a `.tine/` with a name that Tine does not make. The purge removes only names that it does, so what was there before an upgrade stays.

**Test.** `test/bugs/operating/A-detach-deletes-what-the-user-had-under-dot-tine`

**Cost.** A purge looks at each name.
