# Credentials for part of a branch

## The problem

One secret opened a whole branch. To hide graders and other tasks, a trainer had to delete them in a prepared branch, which took 17 s for 315,000 paths. The scorer then needed them back.

## Who has the limit

Only the last was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| The branch | The scorer could not see the graders beside the agent's work |
| A record in the manifest for each credential | One more entry for each rollout, and something to reclaim |
| **The user's name, with a secret derived from the wider one** | A long name; it cannot be revoked before its branch, as no credential can |

Narrowing needs no call, so a sandbox or the CSI keeper can do it with what it has. It lists what is shown and not what is hidden, so the name gives no hidden path away.

## A new root, or a filter

The first plan kept the tree's root, showed the path's ancestors as empty shells, and refused writes elsewhere. A local mount acknowledges a write before any node sees it, so every such rule would be needed in the mount too, and one that it
lacked would stop all later writes. With the directory as the root there is nothing to refuse: no request can name the outside. The file door translates paths in one file, and refuses any call that is not listed there. The price is one path for each credential.

What still crossed the boundary:

- **Hard links.** An edit inside would change a grader, and a file lists all its names. Refusing the edit has the local mount's problem, so the file is split in the same commit.
- **Open files.** A mount asks where an open file has gone, by a number that the client supplies. The answer is now dropped unless it is inside.
- **Shared listings.** Siblings share them by their base and a path, and every root is now "". The door gives each path its own base, so the mount needs no rule. It withholds the hashes by which cousins share, since those would confirm a guessed name.
- **Git's hook.** Its token named a directory by its path in the mount. It now uses the whole path, or a token from one root would be trusted in another.
- **The root itself.** A local mount is sent its root without naming it, and at first got the whole tree's, with that one's mode and attributes. Only the test of the last item showed it.
- **The length of a path,** and **a reset that removes the root.** These two the local mount must know, or it would accept what it cannot send.

## Read-only

Marking the whole view as a snapshot's would have been one line, and wrong: mounts take a snapshot never to change, and drop their leases. So only SQL's rewriter gets such a view, and with it both of a snapshot's walls.
Main and real databases have no rewriter, so those logins are refused.

## With other features

| Feature | Outcome | Test |
|---|---|---|
| Links, renames, open files | Confined | `TestCredentialsForAPathNameNothingElse` |
| Copies, archives, uploads, listings | Confined | `TestCredentialsForAPrefixReachNoOtherKey` |
| Fork, snapshot, diff, log, checkout, sync, export, a token's reset | Confined, or refused | `TestATokensScopeHoldsInAllThatItIsGiven` |
| A token's merge, `--combine`, `--since`, revert, rebase | Refused when the token is made | The same |
| Another's reset or rebase, local and joined mounts, shared caches | The limit stays | `TestMountsOfOneMachineShareNothingAcrossPaths`, `TestReadOnlyCredentialsFollowABranchAndWriteNothing`, `TestAMountOutlastsAResetThatTakesItsPathAway` |
| Git's hook | Confined | `TestGitsHookKeepsToAMountsPath` |
| Row hosts, real databases | Read-only credentials are refused a real database | `TestOnlyCredentialsThatMayWriteOpenARealDatabase` |
| Leaving a row host | A session stays read-only | `TestLimitsGoWithABranchToAnotherHost` |
| Pods | Confined; a keeper of an earlier release refuses the volume | `TestAPodSeesOnlyItsPath`, for the first |
| Backup, reclaim, a node's death | Nothing is stored | None needed |
| The mount process's death | Its successor has the same credentials | None of its own; tried once, with both kinds of mount |

## What a second reader found

The doors held. Fifty statements with read-only credentials, with functions, dynamic DDL and sequences among them, left an empty diff and no sequence moved; the session still saw others' writes, DDL and a reset.
So did four kinds of listing, copies, another key's upload id, links, patches, checkouts, joins and releases with other limits, and a killed mount process. A hard link that had been split merged as two files.

The faults were in clients. In Python, `client.branch(name, path=…).fork()` returned a whole fork, since the admin's token made it, and that fork's sandbox would have shown the graders. It now has its parent's limits.
And `tine log` printed a hidden count as "0 files".
