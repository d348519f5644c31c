# Files with no FUSE

## Problem

A hosted sandbox often has no FUSE, no privileges, and one way out: HTTPS through a proxy. A sketch of a checkout worked over the file door, but that is
raw TCP. Its sync put the contents in the commit, so 89 MB was refused. And it removed and made each changed file again, over whatever was there.

## The way in

| Way | Verdict |
|---|---|
| Tunnel the door's connection with `CONNECT` | Fails at any proxy or gateway that ends TLS. |
| A WebSocket | Many gateways drop it, and Python has no client of its own for it. |
| A new REST API for everything | A second copy of the door's checks, and of the client's retries. |
| Each call as one `POST` | Chosen. `rpc` has one more carrier, and exactly-once commits and moving between nodes come unchanged. |

It is served on the S3 door's port, which a sandbox needs anyway, and which reaches a container through its socket. The control port would have shown sandboxes the admin's API.

Python has no CBOR, so it gets four plain requests for whole files. The node turns each into calls on itself, so whatever limits a credential later needs no second check.

## One commit

The bytes go first, in packs of 8 MiB that share a blob, and each file's piece comes back sealed. The commit only points into them. A call for each file would have made a blob for each.

That leaves the names, which must fit one entry of the shard's log: 32 MiB. Ways past it, none built:

- Stage under a hidden directory and rename it. A rename moves each record, so it has the same limit.
- Own the branch as a local mount does, and commit in batches while readers wait. A client that dies leaves half.
- Fork and merge. That needs a token, and a merge has a like limit.

So a sync of over 100,000 names is refused, and `--in-parts` is the way on.

## What changed meanwhile

The commit names the version that it expects at each path: mode, inode, size and both times. Checking before the commit would leave a window. Comparing contents in the node would make it read them.

That version also changes when nothing that matters has: a touch, a rewrite with the same bytes, a change to another of the file's links. So after a refusal the client reads
those files, and tries again if each has the contents that it had, or those that are being sent.

## What the branch has of a checkout's commits

A sync that dies after its commit would meet its own changes as conflicts. Worse, a file that was then put back as it had been would look unchanged, and stay wrong in the branch.
A reset or a restore poses the same question of commits that were acknowledged.

| Option | Outcome |
|---|---|
| Note the contents that are about to be sent, and compare | What 0.6.0 did. A commit that another client took back looks like one that never landed, and nothing stops one that is still on its way. Four cases failed. |
| Save the commit's id, and use it up as a mount does | A shard forgets ids after five minutes, and a killed sync may be run again the next day. It says nothing of resets. Not built. |
| One counter in the branch for each checkout | Bounded, but a checkout that is copied or restored from an image shares it with its twin, and neither can then tell whose commit the number means. Not built. |
| Note the branch's id, and compare every path that was ever sent once it changes | A rebase changes it too, so main's later edit of a path that the checkout had landed would be a conflict. Not built. |
| A record among the files for each commit: its postmark | Chosen. It is written by the commit, and goes back with it. Barring a late commit is writing its postmark first. |

The state is then a log, and what the branch has is that log replayed for the postmarks that it shows. Nothing is saved after a commit.
A postmark takes about 60 bytes, and lasts as long as its branch, so on main for ever. Deleting old ones would let a very late copy of their commit land again.

## Renames

A merge traces a rename by inode number, so the branch's file must move when the directory's does. A number alone does not identify a file here: ext4 gives a new file the number of the one just removed.
With the time of birth it does. Where there is none, or the move was a copy, as out of an overlay's lower layer, a file is paired with the only one that has gone and had the same contents and time.

The planner plays its steps on a model of the branch's tree. Setting every moved file aside first would have been simpler, but leaves a deleted name for each, and a tree that is not whole between the parts of `--in-parts`.
So a file is set aside only when another needs its name first. A renamed directory names how many entries it has, or it would take along a file that another client had added.

## Whose branch

The state names its branch, and the agent can edit it. A trainer who ran `tine sync` there with the admin token would then write to a branch of the agent's choosing. The state first held the branch's user, which is no secret. It now holds a MAC under the branch's own secret.

## Finding changes

As git does: by size, inode and times, and by contents when those differ or are too recent to trust. Times alone would send a whole tree again after a sandbox is restored from an image, which gives new inodes.
Unlike git, it does not trust times where [a mapping](bugs/a-sync-left-out-stores-through-a-mapping.md) could get past them.

## With a node frozen

With the first of three nodes stopped by `SIGSTOP`, a sync took 2.1 s, since the session probes the others. A write from Python took 15.2 s, since it only has a timeout. One run each.

## A second reader

Read the package whole, and ran eight checkouts as `nobody` on a managed cluster with a row host, while a node was killed. Each made four rounds of 120 random changes (writes, renames, links, odd names, files in place of directories) and synced.
After each sync the branch, through a mount, equalled the directory. One then merged and was reverted. Nothing was found.

## What the comparison with a mount catches

All four seeds of `TestACheckoutEndsAsAMountDoes` fail on 0.6.0. So they do with any one of these put back: a sync that does not ask what a reset took away, a late commit that is not barred, a rename sent as a new file, and a new time that is not sent.
The late commit passed at first, because the next sync's own changes made it stale. The script now also takes an edit back before that sync.
