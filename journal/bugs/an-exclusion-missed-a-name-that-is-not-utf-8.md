# An exclusion missed a file whose name is not UTF-8

**How it showed.** `--exclude` of a Latin-1 name matched nothing, and the file landed.

**Found by.** The tester of the clients and connectors.

**Cause.** JSON turns the byte into U+FFFD, and an exclusion with a slash may match nothing.

**Fix.** An exclusion that has U+FFFD and matches nothing is refused, if any changed name is not UTF-8. The error says to write `?` for such a byte.

**Test.** `test/bugs/assorted/B-an-exclusion-misses-a-file-whose-name-is-not-utf-8`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
