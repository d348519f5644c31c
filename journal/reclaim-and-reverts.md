# What reclaim may change

**The problem.** A revert read more than its merge held. Each reader that found something gone had a fallback, so a revert could land, be refused or give back more, by the timing of reclaim. Three cases had been given an extra fork to keep reclaim away.

**The rule.** Reclaim may turn a landing into a conflict over a discarded branch's work, and may change nothing else. `test/cells` plays histories with reclaim stopped, and with it run to its end before each landing, and compares every answer. On 0.6.0 its models fail in 9 of 40 histories of cells, and in 4 of 40 of definitions.

| A revert reads | Now held by |
|---|---|
| The definitions and side tables that its merge made | `Retention.Revertible`: the transactions of main's merges that can be reverted |
| The rows that its merge wrote, their origins and marks, and its entries in a ledger | The same |
| Which keys a cousin wrote | The cousin's name, which now stays in pasts after it is reclaimed |

A cut from just after the merge would have held the first two. But pruning needs main's cuts in one order, and that one is the earlier cut with a single transaction added.

A name could stay only where its taker is no ancestor of it. That needs each writer's ancestors after it is gone, and again when its taker goes. So every name stays whose one taker is not main, up to 32 for each taker.
Past that the oldest goes, and a revert of a merge that brought its work gives back all, as before. That shows only as a conflict. A key's record in a branch can so be 32 ranges longer.

**Left as it was.** A choice stops giving way, and `--combine` loses a base, once a discarded branch is reclaimed. Both end in a conflict, and to prevent them every discarded branch would have to stay.

## What the models catch

Each fix was switched off by itself, and `test/cells` run. The numbers are the seeds that failed.

| Switched off | As the models first were | Since `crowded` and the five later seeds |
|---|---|---|
| Values follow a changed key, or a refill | `cells` 26 | Also `crowded` 11 |
| Rows that do not land get their values in a column that comes back | `cells` 22, 26 | Not run again |
| A row that took another's key is not joined | **Missed** | `crowded` 24 |
| Echoes in a branch's schema | Not run | `definitions` 13, 17, 39 |
| Main's echoes stop a revert | **Missed** | `definitions` 61, 115, 178, 278, 279 |
| Reclaim keeps the rows that a revert reads | `cells` 6 | Not run again |
| Reclaim keeps the definitions that a revert reads | **Missed** | `crowded` 11 |

`crowded` is the model of cells with three keys in place of seven. Most fixes rest on one or two seeds, so a change to a model's steps calls for this check again.

Before `crowded`, each model also played 340 histories, 100 of them with reclaim too. Those of cells and rounds found nothing, and reclaim changed no answer.
That of definitions found [one bug](bugs/a-revert-undid-an-equal-change-that-two-branches-had-met.md), in those five seeds, and has since passed 400.
