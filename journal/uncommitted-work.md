# One test guards what main has not committed

## Problem

A fork inherits an engineer's uncommitted work. Agents often begin with `git reset --hard` or `git clean`, which are ordinary writes, and the rule of files landed them.
The [layers](git-in-layers.md) refused only with `--combine`, only for tracked files, and only if main's repository had changed too. So an edit survived if somebody happened to commit.
They also guessed from the texts whether the source had discarded a change or built on it. That guess had been mended three times, and an independent test (a model's) beat it again.

## Options

| Option | Against it |
|---|---|
| Drop the condition, and keep the guess | It sees no untracked file, stash or plain merge, and a reset followed by an edit at the same place looks just like an edit. |
| Read the source's reflog for resets | `git checkout .`, `git restore` and `git clean` write none. |
| Put the engineer's work back on top, as `git stash pop` would | A winner that meant to remove a line would be overruled in silence. |
| Refuse if the merge touches a file that is not clean | An engineer's tree is seldom clean, and winners that never commit would all conflict. |
| **Compare the target with what the merge would leave** | A winner that rewrites an uncommitted line on purpose needs a choice. |

Only the last was built. It runs after joins, exclusions, choices and renames have been decided, and has no base. So `--since`, trials, rebased sources and criss-crosses need no cases of their own.
`MayLack`, `checkKept` and `errDiscarded` are gone. Theirs can now put one entry back into the merged index, which a plain merge could only take or leave whole.

## Whose work it is

Winners need not commit, and each rewrites what the last has left. To guard that too would make the usual loop conflict at every turn.

| To tell the two apart | Against it |
|---|---|
| Who wrote main's version | A winner's file holds the engineer's lines too, so the second winner could remove them. |
| Read main's last own version | Reclaim removes it, so the verdict would depend on the hour. |
| Land such a file as main's own write | The winner's next merge would conflict with it. |
| Mark only the files that hold an engineer's lines | What earlier releases landed has no mark, and would be unguarded. |
| **Store with each landed file which of its lines are the engineer's** | About 20 bytes for a file, and 5 for a line. |

That draft is a field of the record that each landed key has already. It names what was committed and staged below the file, since `git reset --soft` makes work uncommitted without writing the file.
Whatever has no valid draft counts as the engineer's, so nothing needs an upgrade. At first that took in every file of a repository that a winner had cloned, so those now get drafts too.

A draft first outlived a `git add` of the whole file, so that a winner which only staged need not rewrite it. But that is also how an engineer accepts a winner's work, and the next winner reset it away.
Now any change of what is staged ends a draft, and a merge that restages a file restates it with a new one. To list those in the index's own draft would spare that write, but each `git status` on main would end them all.

## Branches

| To guard an unpushed branch | Against it |
|---|---|
| Ask when the git directory has another inode | It keeps hooks and reflogs too, so it is done. But it misses `rm -rf .git/*` and `git branch -D`. |
| Ask when any commit leaves the refs | Every winner that amends or rebases would conflict. |
| Go by who wrote the ref's file | A winner's commit on the engineer's branch would make it the winner's. |
| **Ask when a removed branch's commits are in no other, or a moved one's in no reflog either** | A branch that a merge has made needs a draft, which `git gc` ends. |

That draft first said only that a merge had made the branch. An independent test (a model's) started one from the engineer's, and removed the two in turn. So it now names the engineer's commits that the branch rests on.

A reflog is no lasting holder either: it expires, a bare repository has none, and nobody looks there unprompted. So a move must now keep the engineer's commits or their work.

| To tell an amend or rebase from a reset | Against it |
|---|---|
| A new commit has the old one's author and date | Two commits of one second pass for each other, and an amend may take the work out. |
| The reflog's words | `reset --soft` and a commit is a squash. A push has no words. |
| **The new commits have the old ones' net change, by the test for uncommitted work** | An amend that rewrites the engineer's own line needs a choice. |

An engineer's branch therefore gets a draft too, so that winners can still reset each other's commits. After a fast-forward it keeps its old list, and adds what was merged in. To search anew would read all of the winners' commits at every landing.

## Ignored files

Nothing tells `.env` from `a.o`, or `data/` from `build/`. A conflict for each removal would stop every winner that runs `make clean`, and to land it loses what no commit has.
So the removal stays out, as in a pull, and the reply says so. It lands in a build that the source has made again, since half of an old `node_modules` breaks the new one.

| For a file that the source has written anew | Outcome |
|---|---|
| Land it, unless its name begins with a dot | Built first. An independent test (a model's) lost `secrets.yml`, an SQLite database and all of `data/` to it, and got conflicts over `.coverage`. |
| Conflict always | Every winner that builds would conflict with an engineer who has built. |
| List the names of settings and data | A name that the list lacks costs a file. |
| **List what tools build, and guard the rest** | A name that the list lacks costs a choice. |

The same list covers caches such as `__pycache__`, which many projects leave to each user's own patterns.

At first every removal landed from a build that the source had made again, and took an engineer's notes in `build/` along. Tine knows that somebody wrote a file on main, but not whether by hand.

| For such a file that a fresh build lacks | Against it |
|---|---|
| Conflict | Bundlers name their output by its hash, so each winner that builds would need a choice. |
| Keep main's whole directory, as a pull would | Built files are promised to land. |
| **Keep that file, unless an installer's own records claim it** | Stale output stays, as it does after `make` with no `clean`. |

What remains: a file at a name that the winner's build writes is replaced, and one that was put by hand inside an npm package goes with that package's version.

## Cost

The test reads the index of each working tree that the merge touches, as setting times does already, and then only the trees on the way to each path. It reads a file only if the index does not vouch for it, or has it staged.
The library loaded a pack's whole index for one object, so that is now searched in place. A tree with no repository pays a look-up of `.git` for each directory that the merge writes in.

With an index of 100,000 entries, whose files were left out, on one node and three busy cores. Each figure is the median of ten merges, in two runs that alternated.

| The merge has | 0.6.1 | With the test |
|---|---|---|
| One edited file | 168 ms | 240 ms |
| That, and an ignored one | 604 ms | 684 ms |
| That file, staged | 1,782 ms | 1,909 ms |

## Tests

`TestNoMergeRemovesWhatMainHasNotCommitted` has 52 shapes. `TestRandomWinnersRemoveNoUncommittedWork` draws histories, and judges them only by what git and the files show.
A first table gave every repository the same files, and the merge rightly saw renames from one shape to another.

Three expectations changed. The case `D-a-fork-that-edits-most-of-mains-uncommitted-lines-is-said-to-have-discarded-them` is retired, since that is now a conflict.
`TestAResetUnderAFilterDoesNotDiscardTheTargetsWork` has the same conflict, in other words.
In `D-the-queues-recipe-fails-once-its-branches-are-rebased`, winners rewrite lines of an ignored file that an engineer made. That is now a conflict, so the file has a built one's name, `ignored.log`.
