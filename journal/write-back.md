# Write-back

## Problem

Main's files and objects live in the index, and other tools read the real paths. Those must follow main within
seconds, through crashes, without destroying an original that a fork still reads, or a change that someone
made outside Tine. Neither a directory nor a bucket can commit together with the index.

## Compare states; do not replay changes

Replaying main's changes in order would need every version kept until it is written, write a hot file once for
each edit, and stop for good at the first path that fails. Instead a *ledger* in main's shard says what Tine
last saw at each real path, and which version of main that was. Main's changes only say which paths to look at.
The shard keeps them until write-back has passed, so no outage forces a full scan.

The ledger doubles the records that attach writes. It could have been left implicit in main's own adopted
versions, but those are reclaimed seconds after they are replaced, which is when write-back needs their tags.
As ordinary records, its entries also hold references to blobs. So a preserved original is collected like any
other blob, and the contents being copied cannot be collected meanwhile.

A tree needs parents before children, and a batch's paths can depend on changes beyond the batch. Looking for
those has no bound. A path that fails, and that main has changed since the batch, is simply left: its later
change will bring it up again. For all others, whatever they depend on came earlier.

## Telling Tine's own write from an outside one

After a crash between replacing a path and recording that, the path does not match the ledger. So each
replacement is preceded by an *intent* that holds the entry. Whoever finds an intent compares the path's
contents with it. That makes two commits for each 256 paths.

Originals are always preserved before they are replaced, even if no fork sees them. Main's own closed version
does for a few seconds, so finding out would mean waiting for reclaim.

## What the random tests found

One test changes main and the real tree at random, writes back, rescans, and requires the two to agree with
every outside write intact. It found two faults in the design.

- Rename a file through Tine after its original has been overwritten outside, and main has a path that can
  never be read or written back. The ledger and the tree agree that nothing is there, so a rescan saw nothing
  to adopt, and detach was refused for ever. A rescan now drops such versions too.
- A failed replacement left its intent, in case it had taken effect. A path that always failed therefore always
  had one, and a rescan, which must not adopt Tine's own write, waited for it without end. A failure is now
  settled at once, by looking at the path.

Another runs two nodes' write-back at once, as after a pause. Each could replace a path with the same contents, and
the first to record won even if it was not the last to write. The path then looked changed from outside, and was
never written again. A node that finds its path recorded by another now looks, and corrects the ledger.

## When both sides changed a path

A rescan that let the outside change win would lose an acknowledged write; one that refused would leave the
path unreadable. Keeping main's version under another name does not work when a directory has become a file.
So the outside change wins, and the rescan first takes a snapshot of main, which costs nothing and fits any shape.

## Replacing a path without a conditional rename

The first version checked a path and then renamed over it, which overwrote any outside write in between. Now the
names are exchanged, and the file that came out is checked under `.tine/`, where no writer can find it. A wrong one
is exchanged back. A read lease, which the kernel refuses while a file is open for writing, catches a writer who has
opened the file and not yet written. Deletes move the file aside in the same way. A note names the two files that may
be deleted, so that anything else is kept after a crash. A move changes the ctime, which hid an edit that kept size and mtime, so both
files are also summed before and after it. A lease held across the move would need no reading, but NFS and other users' files give none.

The test of two nodes writing back at once then failed. The first guess was that one recorded a file that the other
took back, so nodes now take turns, by a lock on the directory. That race is possible, but the test still failed: one node
had removed the file that the other was building, and a swap with no new file is a delete.

NFS has no exchange. Linking the old file aside and renaming over it would stay atomic, but would miss an editor's
own rename. So there the old file is moved away and the new one linked in, which fails if the name has been taken:
a path that is missing for a moment, instead of a lost write. The tests play NFS by refusing rename's flags; no real
NFS server was tried.

Objects always had conditions, but a server that ignores them says nothing. The driver now sends a false condition
for an object of its own first.

A node paused before its swap finds that its successor has removed the file it built. It can still make a path that
has since been removed. It then records that, and the path is written again; if it dies first,
the path is reported as changed outside, and main is unharmed.

## Settings that cannot be read

S3 returns an object's KMS encryption context to the client that puts it, and to nobody after. Copying the object onto itself does not carry it over either, by the SDK's own account of `CopyObject`.
So it cannot be kept by any means, and 0.3.0 dropped it. Refusing all KMS objects for good would make Tine useless on buckets that encrypt by default, most of whose objects have no context.
The operator knows, so the bucket's URL says, and until it does write-back refuses. Reading the rest of `HeadObject` and the object operations found three more losses: annotations, metadata that is
no legal header, and the kind of checksum. All this was tested against a fake bucket, not AWS.

## Detach holds before it checks

Detach froze only main, so a fork could be written between the check for unmerged work and the discard. Fencing
first would close that, but a fence cannot be undone if the check refuses. So the manifest, each shard and the
database take a *hold*: a number that only grows, odd while it stands, so that a late message cannot undo a later
detach's. In the database it is a sequence, which even an old snapshot sees. A transaction that has already written
could still commit, so detach waits for those and refuses if one stays. Main's shard then records that the freeze
can no longer be thawed, and only after that is anything discarded.

## Setuid bits

Dropping them all broke a program that was only moved. Keeping them all would let a rollout make a root-owned setuid
program. So adoption vouches for a privileged file, and any change to its contents, mode or owner withdraws that.

## Speed of attaching

Three batches of 4,096 files are in flight at once, and each carries the cursor of an earlier one that is known
to be committed. The shard's apply loop was the limit, at about 34,000 files a second; [index-views.md](index-views.md)
has what removed that. A profile of three nodes then showed a quarter of the loop in the sweep: each batch rewrote
the cursor, and so all of its keys were searched for closed versions. A change now says which keys closed one. Objects are limited by one `HEAD` each, which a listing cannot replace: headers fetched
lazily would be lost when write-back replaced the object.

## At a file server's latency

An independent test (a model's) measured 33 to 44 files a second where each change takes 2.7 ms. A client's kernel takes one lock of the whole mount for a rename between directories, and each file took four.
Even one would allow only 370 a second, so on a server there is now none. A file is made in one of 64 lanes, and linked to its path. The old one is renamed to a hidden name beside it, and linked to a lane from there.
Notes go in lanes too, since a directory takes one change at a time, and a step deals its files out across directories. A local disk keeps the renames, and shows no hidden name.

A hard link made first, with a rename over the path, would need no hidden name. It would miss an editor's own rename, as above.

The mock now delays links too. On three busy cores that it shares, 800 files in 40 directories went at 210 to 250 a second. The cores are then the limit: the mock answers over forty opens for each file.
On 32 idle cores the same went at 409 to 459, and with a whole step's small files at once, in place of 64, at 458 and 460. That includes a third of a second of polling.
3,200 files in 160 directories then went at 508 and 635 a second. A third run, which waited much for its host's CPUs, gave 177 and 355.
Giving small jobs less weight also let directories run side by side, which the random test caught at once. They now run in a plain loop.
One directory still takes three changes for each file, and so 120 a second at most. No real server was tried.

## One long upload

A step waited for all its paths, under a lock that every other step needs. Choosing by size what to run apart would miss a small upload that is merely slow. So a step now waits 1.5 s, and leaves the rest to go on.
A straggler keeps its intent, which is what lets main's changes be followed past it: if the node dies, or main changes the path meanwhile, the intent brings it up again. It also counts as a failed write until it ends, so
the old path of a renamed file stays. An object is still sent in one request.
