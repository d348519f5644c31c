# Old bugs of resets and rebases, put back

`TestRealProgramsWorkThroughMoves` should catch the bugs that it was written after. Each was imitated by a small edit, one at a time, and the test run once: two seeds in each kind of mount.

| Bug | Edit | Before | Now |
|---|---|---|---|
| A rebase gives new inode numbers | `takePlace` adds to the number of each file that it writes | Not run | All four fail |
| A rebase loses times | It does not call `keepOwn` for files | Not run | Three fail |
| A stale page after a reset | A local mount's `renew` keeps the pages | Not run | Both local ones fail |
| A stepped-over write lands | A default mount's `steppedOver` is never true | **Passed** | Both default ones fail |
| A mapping undoes a synced write | A dirty page is written whole | **Passed** | Both default ones fail |
| A store outlives a reset | Twins are kept, and a local mount takes outdated pages | **Passed** | Both default ones fail. A local mount has the kernel send its stores first, so that edit escapes |
| A rebase loses the git branch | `repository.own` returns nothing | Not run | **Escapes.** Main has no commit in the test's repository, so nothing is joined |

The resident synced all that it wrote, so no reset met an unacknowledged write. It now leaves a write and a store before each reset, and another client writes to its dirty page before each checkpoint.
That at once found [a real bug](bugs/an-heir-repeated-an-error-that-had-been-given.md).

A mistake: at first every edit seemed to escape. Go had cached the result, since the test builds the program itself. Use `-count=1`.

## `TestKilledMountsFollowResets/local`

It failed once in 2,900 runs, and in no assertion. The last heir, which had no mounts left, made its log's directory again while the test was removing that. The test now ignores that removal's outcome.

The test of real programs has since given main a commit in its repository. It still misses the lost git branch, so that was not the whole reason.
