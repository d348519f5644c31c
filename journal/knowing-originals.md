# Knowing an original

## Problem

Attach copies nothing, so a fork reads an original at its real path, on condition that it has not changed. The condition
was size, mtime and inode, and it failed both ways. `cp -p` of a release whose files all carry one fixed time keeps all
three, so forks read the new bytes and write-back overwrote them. A tree restored from `tar` keeps no inode, so no
original could be read again, though every byte was there.

## Options

None of these was timed; they were told apart by which cases they get right.

| Condition | Edit that keeps size and time | Restore, `chmod`, `ln` | Cost |
|---|---|---|---|
| Size and mtime | Missed | Passes, unless the archive rounds times | None |
| Add ctime | Caught | Every original is lost | None |
| A digest, checked on each read | Caught | Passes | Attach reads the tree, and a small read hashes a whole piece |
| ctime, and a digest when it has moved (kept) | Caught | Passes | One read of the tree, in the background |

The digest is in the ledger and not in the extents, because old versions cannot be rewritten. A read whose tag fails asks
the ledger whether the path still holds the same bytes, and under which tag. That also upgrades earlier releases' tags.
A file that has no digest yet gets an error, never a guess, and a backup waits until all have one. The first 32 MiB
are read during the attach, after a test that set an attribute moments later beat the background read.

## What went wrong

Tine moves ctime itself, which is why the first tag left it out. Taking away one name of a file moves the tag of the
others, so files with hard links are read during the attach, and what write-back puts gets its digest from the index.

The random write-back test then failed now and then. The first guess was that two jobs raced on one inode, so
jobs are now grouped by every file that they touch. It still failed in 3 of 180 runs. The cause was one job: asked to link a
path to a file that it already was, it made a temporary link, moved the ctime, and failed its own check. With that mended,
200 seeds of each of the three tests pass.

A swap renames the old file before judging it, so the second check is by size, mtime and inode alone. An edit that starts,
ends and resets its mtime between the first check and the rename is missed. So is one within a tick of the file
system's clock after the last, on kernels before 6.13.

## What else a path holds

The ledger also has a hash of a file's attributes, or an object's headers and tags, so those are no longer overwritten
in silence. An object's storage class is left out, since lifecycle rules change it on their own. Encryption, locks and
ACLs are left out too: no branch can set them, so write-back reads them from the object that it replaces, and asks for them again.

## The store itself

An unmounted tree is an empty directory. A node stored blobs there, and a rescan would have removed every file from main.
Comparing device numbers fails across nodes and restores, and requiring `.tine/` passes another cluster's tree. So the ledger
names a random marker blob, which needs no new call of a driver. A directory is checked before and after each put, and a bucket once.
