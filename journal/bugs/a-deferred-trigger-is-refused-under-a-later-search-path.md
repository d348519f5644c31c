# A deferred trigger is refused under a later search path (open)

**Showed.** A deferred trigger inserts into `log`, and fires under a path that finds another `log` than the write's path did. A fork fails with `0A000`, where main runs it.

**Found by.** Whoever made that [a refusal](a-deferred-trigger-misses-the-search-path-under-which-it-fires.md).

**Cause.** The trigger is translated with the write. The later path is not known then, and a commit cannot be run again with one more translation, as an `EXECUTE` is.

**Not fixed.** Only the refusal was built. Give the trigger's function a `SET search_path`, name its tables' schemas, or run `SET CONSTRAINTS ALL IMMEDIATE` before the path changes.

**Test.** `test/bugs/sql/D-a-deferred-trigger-is-refused-under-a-later-search-path`, marked as open.
