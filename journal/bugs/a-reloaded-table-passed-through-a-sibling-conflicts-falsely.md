# A reloaded table that passes through a sibling conflicts falsely

**Showed.** After an unrelated fork's `--since` merge, a table that one branch had reloaded was refused on its way through a second to a third.

**Cause.** Not traced. It may be the source's side of [the refresh that was blocked](a-since-merge-blocks-other-forks-refreshes.md).

**Open.** No fix has been tried.

**Test.** `test/bugs/merges/D-a-reloaded-table-passed-through-a-sibling-conflicts-falsely`, which is expected to fail.
