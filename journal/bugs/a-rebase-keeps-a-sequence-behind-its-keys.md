# A rebase kept a sequence behind its keys

**How it showed.** A fork set a sequence to `max(id)` and rebased. It then drew the key of a row of main's. No release has this.

**Found by.** An independent test of the fixes to merges (a model's).

**Cause.** [The fix that keeps a `setval`](a-rebase-undoes-a-restart-or-a-setval.md) looked for new keys only if main's sequence had moved, and only in the table that owns it. A sibling can land keys that it drew earlier, and other tables' defaults can draw too.

**Fix.** It looks at every column that the sequence feeds. If main's has not moved but the table was written, the keys themselves decide.

**Test.** `test/bugs/merges/B-after-a-rebase-a-fork-draws-*`, `B-a-rebase-undoes-a-restart-or-a-setval`

**Cost.** In that case, one read of the column, which is a scan if it has no index.
