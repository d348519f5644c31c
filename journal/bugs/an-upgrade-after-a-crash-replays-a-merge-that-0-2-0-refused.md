# An upgrade after a crash replays a merge that 0.2.0 refused

**Showed.** A merge that had landed left main's log, its rows with no key doubled, and a later merge into a sibling brought nothing. An upgrade to 0.6.0 does the same.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Not traced. Old commands [get 0.6.0's rules](../logs-of-earlier-releases.md), so the replay probably accepts the refused merge, which takes the next one's id and outcome.

**Fix.** None has been tried.

**Test.** `test/bugs/operating/A-an-upgrade-after-a-crash-replays-a-merge-that-0-2-0-refused`, which is open.
