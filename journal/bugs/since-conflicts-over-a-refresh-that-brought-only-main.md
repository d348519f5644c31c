# `--since` conflicts over a refresh that brought only main (open)

**Showed.** `prepared` took a row of main's, and a winner refreshed from it. A later winner took the first one's work, and landed with `--since prepared`. The first one's own merge was then a conflict naming `prepared`, although it would skip nothing that main lacks.
So it was if a sibling had made an empty refresh, and the winner had taken that sibling. Both landed if the winner took main, or made the empty refresh, itself.

**Found by.** Whoever fixed [the plain empty refresh](since-conflicts-over-a-refresh-that-brought-nothing.md), by reading. The tester of the known issues made it happen.

**Cause.** By reading: only a merge that brings no version at all is marked as idle, and the mark does not serve a branch that takes its target.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, and `D-since-conflicts-over-an-empty-refresh-that-passed-through-another-branch`, both marked as open.
