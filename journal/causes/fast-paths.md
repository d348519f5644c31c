# A fast path differed from the general one

A path that answers sooner must know all that could change the answer. These are few, because each such path takes only the shapes that it knows, and is tested against the general one.
See [kept answers](../kept-answers.md) and [large queries](../large-queries.md).

- [Claiming a batch of jobs took the square of its size](../bugs/claiming-a-batch-of-jobs-takes-the-square-of-its-size.md)
- [A first page ordered by `citext` missed rows](../bugs/first-page-by-citext-misses-rows-when-its-schema-is-off-the-path.md)
- [A first page read a later `CURRENT_TIMESTAMP`](../bugs/first-page-reads-a-later-current-timestamp.md)
- [A first page showed a row that the parent fork had backfilled](../bugs/first-page-shows-a-row-that-the-parent-fork-backfilled.md)
- [Locking a keyless table after an update took quadratic time](../bugs/locking-a-keyless-table-after-an-update-takes-quadratic-time.md)
- [A shared commit crashed the node when a client had a setting](../bugs/node-crashes-when-writes-share-a-commit-and-a-client-has-a-setting.md)
- [A side index was filled under no limit](../bugs/side-index-is-filled-past-a-timeout-and-a-discard.md)
- [A write through a temporary view left other sessions' reads stale](../bugs/write-through-a-temporary-view-leaves-kept-answers-stale.md)
