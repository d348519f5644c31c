# A winner replaced ignored files that no tool had built

**How it showed.** A winner ran `git clean -x` and then its set-up. Its sample `secrets.yml` and empty `db.sqlite3` replaced an engineer's on main, and one new file in `data/` took all the others there away. The merge had no conflict.

**Found by.** An independent test (a model's).

**Cause.** Whatever git ignored counted as built, unless its name began with a dot.

**Fix.** A file counts as built only if its name, its directory or its first bytes say so. See [the design](../uncommitted-work.md#ignored-files).

**Test.** The shapes `secrets`, `local-data`, `database-made-again` and `data-written-again` of `TestNoMergeRemovesWhatMainHasNotCommitted`, in `test/combine`.

**Cost.** What an unknown tool has built, both on main and in a winner, needs a choice or `--exclude gitignored`.
