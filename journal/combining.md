# Joining what both sides changed

## Problem

Tried as its first user would, an ordinary winner could not land. Two rollouts that edited different files conflicted because both had run
`git status`. Against an engineer's other line, other column and other commit, one winner had seven conflicts, most of them inside `.git`,
and every choice lost somebody's work. The figures below are from a shared machine of 32 cores, under a load of 100 to 160.

## Whose write is a join

| Option | Against it |
|---|---|
| Land it with the source's origin | The source's next merge finds its own version in the target, and overwrites the engineer's line. |
| Give it two origins | A new format in each store, to spare a conflict that `--combine` settles anyway. |
| **Land it with no origin, as the target's own write** | A later strict merge of that key conflicts. |

The next join starts from the source as the target last received it. From the fork point, a line that the source merged and then set back would look untouched.

A criss-cross has two bases. The first plan was to join nothing then, but refreshing a prepared branch while an older winner lands makes one, so no later
winner could have joined. Git merges the two bases into a virtual one, which here would need a view that no store has. Instead each base is tried,
and the results must agree. A base that lacks a change cannot see its undoing, the other can, and so they differ.

## Lines

| Option | Against it |
|---|---|
| Run `git merge-file` | Every node needs git, and starts a process for each file and each commit inside the target's transaction. |
| `go-udiff`'s own `Merge` | It joins two insertions at one place, which git refuses, and leaves a run of repeated lines wherever the search found it. |
| **Its search, with git's rule for placing and joining edits** | Two shortest diffs may differ. |

The search gives up after about a hundred edits. So lines that only one side has are taken out first, and what it leaves is searched again.
On 1,000 seeded random merges of distinct lines, every verdict and text is git's. With 30% of the lines drawn from three, 996 verdicts agree, two differ
each way, and all 551 texts that both joined are the same. Neither rejected option was built.

## Columns

Two changes to the same value conflict, since each may be `n + 1`. That costs every table whose `updated_at` both sides set, and no rule can tell the two apart.

A merge reads the source's rows in a dozen statements, some after it has written the target. Joining in each of them would have run a generated column's
function with Tine's rights. So the values are read once, generated in the owner's cell, and carried as a constant. That constant is why there is a limit. 20,001 rows joined in 2.8 s.

A merge does not lock main's rows first, and starts again if one changed. A join is for exactly the rows that keep changing, so it does lock them.

## Git

| Option | Against it |
|---|---|
| A rule for each file: join the logs, take one index | A ref moves between its file and `packed-refs`, and `git gc` on one side deletes objects that the other's commit needs. |
| Write the three sides out and run git | It costs what is stored, and runs the repository's config. |
| **Read what the files mean with `go-git`'s codecs, merge that, and fetch** | Formats that the library does not read stay strict. |

Commits merge from the commit that the base instant had checked out, and not from git's own merge base. Otherwise an amend in the target would bring the
old commit's changes back into the history and not into the files. Where the target lacks that commit, the source's are replayed, which is also what `--since` needs.

The library follows deltas without bound, so that part is ours. It also drops `assume-unchanged`, so an index is trusted only if it encodes back to the same bytes.
In a repository of 10,000 files, three winners in a row each joined a file and a commit in 0.4 to 0.5 s.

## What failed

The source's removed `index.lock` conflicted with the one that the engineer held at that moment. A merge now waits for a young lock.

The first test of a busy engineer passed, because `git add -A` repaired the damage. With `git add notes`, three runs in six, of 18 winners each, ended with a winner
undone in the history. `git commit` reads the index before it locks it. A real `git merge` holds the lock, so that commit fails. Ours made it wait, and it wrote back what it had read.

| Option | Against it |
|---|---|
| Leave a lock in place for a second | A script that merges and then runs git fails. |
| Refuse a lock that waited for a merge | Git can as well wait in a `stat`, before it asks for the lock. |
| **The mount refuses the lock to a thread whose index was replaced from outside since it read it** | The mount knows one thing about git. |

After that, ten runs in ten passed.

## Columns that every save sets

Two edits of different columns still met in `updated_at`. Excluding the column would keep the target's value even in rows that only the source changed, and so hide those from anything that syncs by it.
Guessing from the name or the type would turn a real conflict in a column such as `expires_at` into a silent choice. So the caller names the column, and the greater value stands only where both sides changed it.
