# `--since` with `--combine` lands a row that the manual called a conflict

**How it showed.** An ancestor changed one column of a row, and its fork another. With `--since` and `--combine`, only the later column landed. The manual named no exception to the conflict.

**Found by.** The tester of the core.

**Cause.** The manual. The join is meant, 0.4.0 made it too, and nothing is lost.

**Fix.** The manual names the exception.

**Test.** The tests of `--since` in `test/combine/history_test.go`.

**Cost.** None.
