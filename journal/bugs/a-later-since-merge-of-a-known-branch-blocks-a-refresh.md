# A later --since merge of a known branch blocked a refresh

**Showed.** A refresh was told that "the target has rewritten this table, and an earlier merge left that out". Its web had left nothing out.

**Found by.** The check of the promises, seed 63.

**Cause.** Other clients' `--since` merges give main gaps, which count for every table. [The earlier fix](a-since-merge-blocks-other-forks-refreshes.md) excused one only if the target had nothing of that branch, or the very same gap.
A fork that had only the branch's earlier work was neither. The record does not show receipts, so this is the one way that was found to that refusal, and is not proved to be that run's.

**Fix.** A gap counts only as far as the other side has received it, and has not left that out too (`maySee`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
