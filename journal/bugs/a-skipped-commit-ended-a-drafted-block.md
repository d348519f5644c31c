# A skipped `COMMIT` ended a drafted block

**Showed.** In a block with a [draft](../drafts.md), a pipeline executed a portal that did not exist, and then `COMMIT`. PostgreSQL skips that and leaves the block failed. The door rolled it back, so the client's next write committed by itself. No release had it.

**Found by.** An independent test (a model's), which sent random protocol messages to a fork and to plain PostgreSQL.

**Cause.** A message about a portal is queued without a replay. The replay for the `COMMIT` then read its failure, and took that for the commit's own.

**Fix.** Earlier answers are relayed before a replay begins.

**Test.** `TestDrafts/a_pipeline_that_has_failed`.
