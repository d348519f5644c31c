# A checkout is of one instant, and ends with a reset or rebase

## Problem

An independent test (a model's) found two faults in plain use.

- A checkout of main listed one directory at a time, so it could have part of a merge. The manual only advised against it.
- A sync went on through a reset or a rebase, and guessed from contents which of the branch's files were its own work. It brought back a file that another client
  had removed, and landed a build that was made without what a rebase had brought. Five earlier bugs had the same root, and each fix had added a guess.

## One instant

| Option | Outcome |
|---|---|
| Compare a mark of the last merge in each listing, and fail if it moves | Eleven lines, and tried by the finder. Beside steady merges nearly every checkout fails. |
| Take a snapshot first | Needs a token, which a sandbox lacks, and counts against limits. Not built. |
| List at a version that the first call names | Reclaim keeps only the versions of cuts, and a client could ask for files that were since removed. Not built. |
| A node keeps the listing while the client pages through it | Memory that a client controls, and lost with the node. Not built. |
| Send sums of what the client has, and get what differs now | Chosen: `SurveyCall`. Each call reads one instant, and no node remembers anything. |

Paths fall into 65,536 lots by their hashes, and not by directory, so one huge directory that keeps changing does not stall it. A reply holds 16 MiB, or about 70,000 names.
Each call walks the whole subtree, so a million names take some fifteen walks (computed, not measured). That is small beside writing and flushing a million files.

Contents that are replaced after the instant may be reclaimed before they are read. The checkout then moves on to a later instant, and fetches only what differs. It gives up after ten.

## After a move

A sync is refused until a forced one has landed. What it must tell:

- **A relocation from a rebase.** Both give the handle a new branch, and a view calls both a rebase. The finder's patch compared the last move's kind, so it would have refused after a relocation.
  Mending only that would have missed a reset that a relocation follows. The door now walks up to the branch that the last reset or rebase made.
- **That the move was accepted.** A flag in the state would be set by a forced sync that is then refused or killed. So it goes by the postmark of a commit in the new branch, and a forced sync always commits.
- **A move during the sync.** The commit is pinned, so it lands before the move or never. If it landed and only its reply was lost, the sync succeeds.
- **A restore** takes commits back as a reset does, and is refused too.
- **A state of 0.6.1** does not say when it was made. If its branch has ever been reset or rebased, and it has landed no commit since, it is refused once.

| The way to land the edits | Outcome |
|---|---|
| `--overwrite` alone | It also replaces what the rebase brought at the same paths, so following the advice would lose main's work. It still forces. |
| Check out afresh, and copy files across | The user must work out what changed, and a copy overwrites silently. |
| `--reapply` | Chosen. It lifts only this refusal, and every path is still checked. |

`hasSent`, the contents of unshown commits, and the second save after a removal are gone. One set remains: the paths that taken-back commits changed. The branch may have such an edit by way of main,
so a directory that has since undone it must not pass for unchanged. The price is a conflict, where 0.6.1 guessed, if the branch has an earlier edit of the checkout's by that way.

One `git status` in the directory made `.git/index` a conflict with any commit that a rebase brought, and `--overwrite` would then have put the old index under that commit.
So the state notes what an index stages, and one that stages the same gives way.

A sync still brings nothing the other way. A build from sources that another client, or a merge into the branch, has since changed is sent like any file.

## Tests that expected a sync through a move

They now give `--reapply`, and expect what they did: `TestACheckoutEndsAsAMountDoes` (which also requires the refusal), `TestASyncAfterARebaseLeavesOthersChangesAlone`, and fourteen cases with `sync` or `checkout` in their names.
The promise check's judge lost its allowance for contents that a taken-back sync had left. It now rejects an unforced sync after a move, a refusal with no move, a commit that lands after one, and any change to the directory.
