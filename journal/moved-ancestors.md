# A name that has moved is still the ancestor

## The problem

The manual's recipe rebases a prepared branch now and then, lands winners `--since prepared`, and has them rebase and land again. Diffs, `--since` and `carries` all looked for `prepared` in the source's lineage.
After its rebase the name is another branch's, and after the winner's the lineage is just main. So a diff blamed a rollout for main's work, `--since` was refused, and a scrubbed row landed with nothing in `carries`.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Rebase in layers: a hidden copy of each ancestor on today's main, and the heir below those | The lineage would stay true. But an ancestor can conflict with main where its descendant does not, and nobody could be asked to settle that. |
| Name in `carries` every ancestor of which a merge brings a receipt | It would name one that had changed nothing, or whose change was overwritten or excluded. Users would learn to ignore it. |
| Take for `--since` the last cut that the heir has received | That is not what it inherited. If the fork has merged into its parent and back, it would leave out the fork's own work. |
| **Receipts and the heir's record say what the lineage no longer does** | Chosen. `manifest/ancestor.go` has all of it. |

- A version's origin survives a rebase, so `carries` goes by that, and a receipt names the ancestor through which each origin came. A join, a choice or a definition has no origin. If a rebase had any, the ancestors that it carried are named for as long as a merge brings their receipts.
- The heir's record keeps the inherited cut of each ancestor, and its receipts hold it. The rule of merges needed no change for a `--since` outside the lineage, since it compares pasts.
- A diff compares with the last cut that the fork has taken of any branch that had the name.

## What it costs

A branch whose name has moved on is kept while a fork has it for such a base, and with it its cut of main. That ends when the name is discarded, or at the fork's first rebase after main has its work.
A branch that 0.6.0 rebased has no such record, so `--since` an ancestor is still refused for it.
