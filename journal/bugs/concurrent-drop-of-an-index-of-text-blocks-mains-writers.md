# A concurrent drop of an index of text held up main's writers

**Showed.** `DROP INDEX CONCURRENTLY` of an index of text made other writers wait for seconds. So did `CREATE INDEX CONCURRENTLY` on a table with a large history.

**Cause.** The history has a copy of each index. One of text can reject a long value, so it could not be left to outlive the original, and the event trigger waited for an exclusive lock to drop it. A new copy was built under a lock that writers need.

**Fix.** If the lock does not come in 100 ms, the copy is marked as neither ready nor valid, which takes no lock and makes writers pass it by. A side table of over 8 MB is not indexed in the trigger at all.
The audit then drops and builds such copies concurrently (`store/mirrors_late.go`). That also keeps the history's index out of [a merge's locked work](../online-merges.md).

**Not covered.** Without a superuser the mark cannot be set, and the drop waits as before. A writer that began in the moment between the drop's last wait and its commit keeps the copy up until its own end.

**Test.** The script of this name in `test/bugs/main`, and `mirrors_test.go` in `internal/rows/store`.
