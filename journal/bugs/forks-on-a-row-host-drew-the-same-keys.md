# Forks on a row host drew the same keys

**Showed.** A fork inserted rows with the keys that main and its siblings also drew, so their merges conflicted. No release had it.

**Found by.** The history checker's `throng`, with two row hosts.

**Cause.** A host renews its block of keys if that is older than the branch's cut, which it reads from the context. A direct insert's [one-statement draw](../what-rows-cost.md) set no context.
It got a key below main's latest, took that for a sign that main had set the sequence back, and gave the branch a position of its own. [The first direct draw](../shared-commits.md) had had the same fault, and no test had kept it away.

**Fix.** The statement holds the context for the draw. So does the door's query for keys ahead, which had only been refused.

**Test.** `TestAForksFirstInsertRenewsAnOldBlock`.
