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

## A base that no instant has

A winner lands `--since prepared`. Main then has its work and not the prepared branch's, and no branch ever looked like that. So its rebase found no base for `.git`, or for any file or row that both had edited.
After that rebase, the next landing needs main's state plus the prepared work, which no instant has either.

| Base | Why not |
|---|---|
| The winner as it landed | Main seems to have removed the prepared work, so the rebase would drop it. |
| Where the lineages parted | The landed work looks like an equal change of both sides. Main's later edit of it would conflict, and its undoing would be missed. |
| For the next landing, main as of the rebase | The prepared work looks new, and would land. |
| Main and the prepared branch, as after a criss-cross | This is what the code did once `--since` was let through. They never give the same result, so it was a conflict. |
| **A join of three instants: the nearest, with the ancestor's change taken out or put in** | Chosen (`branch.Shift`). Definitions already had such bases. It is used for a key only if the past that it would have is exactly what both sides share. |

In git the first landing copies the winner's commits, and the rebase pulls those back, so the winner's history has both. A later landing copies those that have no copy yet, by author, date and message.
That is only a guess at history: the last copy always gets the tree that the three-way merge gives.

Such a base was also tried for a merge of main into the winner. That merge then worked, but the landing after it found no base. So it stays a conflict, and the winner must rebase.

## What it costs

A branch whose name has moved on is kept while a fork has it for such a base, and with it its cut of main. That ends when the name is discarded, or at the fork's first rebase after main has its work.
A branch that 0.6.0 rebased has no such record, so `--since` an ancestor is still refused for it.
