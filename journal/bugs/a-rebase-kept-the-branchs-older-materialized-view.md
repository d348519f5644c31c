# A rebase kept the branch's older materialized view

**Showed.** A fork refreshed a view, and main refreshed it later. After a rebase the fork had its own older rows, with no conflict. So had any newer fork that took it.

**Found by.** An independent probe of the promises (a model's).

**Cause.** A refresh was found from the view's description, and main's leaves only history. The heir of a rebase has main's rows, so it passed for unchanged.

**Fix.** Main's history of the view counts as the target's refresh, unless the rows are those that both sides had. Either side settles the conflict.
A queue takes ours in its trial, since main refreshes the view as the winner lands. Two winners that had each refreshed one conflicted there too.

**Test.** `B-a-rebase-keeps-the-branchs-older-materialized-view`, `TestARefreshOfAViewConflictsWithOneThatTheTargetInherited`.

**Cost.** If both sides have refreshed a view, the merge reads it twice more.
