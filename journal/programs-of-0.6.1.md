# Do 0.6.1's programs still run?

A program that follows the last release's manual must keep working, but for what the changelog names. Our own tests could not show that, since they change along with the code.
So 0.6.1's were run unchanged against 0.7.0, at `92359997`: `python/tests`, `python/examples`, `test/cli`, `test/objects`, `test/usage` and `test/sandbox`.

| With | Outcome |
|---|---|
| 0.6.1's libraries and `tine` | Forks, merges and SQL worked. Every mount, and Go's `Files`, was refused: "the peer does not speak tinerpc6". The changelog said only to upgrade them "after the nodes", which suggested that they go on working meanwhile. It now says what stops. |
| 0.7.0's libraries and `tine` | Five tests failed, as below. The examples all ran. |

| 0.6.1's test | Why it fails | In the changelog |
|---|---|---|
| `test_a_merge_is_logged_and_reverted`, `TestLogAndRevert` | They revert, in a branch, a merge that did not come from its descendant | Yes |
| `TestACheckoutEndsAsAMountDoes`, `TestASyncAfterARebaseLeavesOthersChangesAlone` | They sync a checkout after a reset or rebase | Yes |
| `TestAMissingShareIsNamed` | It matches the sentence that says why a node's counts are missing. The verdict is the same | No: the manual does not fix that wording |

The file door could go on accepting the old protocol, since only the nodes' own calls had to be kept apart. We did not: that is code kept for old programs, and an old mount lacks the mends of SQLite's resets.
