# A source's undoing was dropped where the target had its work uncommitted

**How it showed.** Theirs for `.git` landed a fork's line as an uncommitted change. The fork reverted it and merged again, and main kept the line.

**Found by.** An independent test of git under real use (a model's).

**Cause.** What the target's file had beyond its index was taken for the target's own work, and put back on top.

**Fix.** If the target's file is the source's own write, it merges by the three-way rule. A first try did so whoever had written it, and a reader showed that a fork's reset then took away what main had unstaged.

**Test.** `test/bugs/merges/B-after-theirs-for-a-repository-a-later-merge-drops-the-sources-undo` and `A-combine-loses-mains-edit-that-a-fork-discarded-if-main-has-unstaged-it`.

**Cost.** None.
