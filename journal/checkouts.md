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

A sync that dies after its commit would meet its own changes as conflicts. Worse, a file that was then put back as it had been would look unchanged, and stay wrong in the branch. So the state notes what is about to be sent, first.
The first version kept that note after a plain refusal too. A replaced file's note includes "nothing here", so another client's removal then passed for the checkout's own. A refusal now takes the note back.

## Whose branch

The state names its branch, and the agent can edit it. A trainer who ran `tine sync` there with the admin token would then write to a branch of the agent's choosing. The state first held the branch's user, which is no secret. It now holds a MAC under the branch's own secret.

## Finding changes

As git does: by size, inode and times, and by contents when those differ or are too recent to trust. Times alone would send a whole tree again after a sandbox is restored from an image, which gives new inodes.

## With a node frozen

With the first of three nodes stopped by `SIGSTOP`, a sync took 2.1 s, since the session probes the others. A write from Python took 15.2 s, since it only has a timeout. One run each.

## A second reader

Read the package whole, and ran eight checkouts as `nobody` on a managed cluster with a row host, while a node was killed. Each made four rounds of 120 random changes (writes, renames, links, odd names, files in place of directories) and synced.
After each sync the branch, through a mount, equalled the directory. One then merged and was reverted. Nothing was found.
