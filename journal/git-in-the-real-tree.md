# Git's index in the real tree

## Problem

An independent test (a model's) ran `git status` in an attached tree. Git rewrote its index, and write-back stopped for that path. A winner landed, `tine status` advised a rescan,
and that adopted the old index. The engineer's next `commit -a` deleted the winner's files. Had the index still been an original, main and every fork could not have read it at all.

## Options

| Option | Outcome |
|---|---|
| Main always wins at an index | Drops what somebody has staged in the real tree, unasked. Not built. |
| Compare the real index with main's | Main's has moved on by the time that it matters. |
| Compare it with the contents that were placed | Git has renamed over those, and reclaim may have taken main's copy. |
| Keep a digest of what it stages in the placed record | Chosen. It covers names, modes, hashes and flags, in any version, split or not. |

The record keeps its old tag, so nothing takes the refreshed bytes for main's. An original index is copied at attach, which is the one exception to copying no contents.
A ledger of 0.6.1 gains its digests as the audit comes round. An index is known by its name and first bytes, since a git directory can be called anything.

## An index that really differs

It is adopted if it was made from main's, or if it comes with the outside commit that replaces main's. Otherwise the rescan is refused before it adopts anything:
leaving out only the index would put an outside commit under main's index, which undoes in the other direction.

A `git add` that read the index before write-back, and wrote it after, would look as if it were made from main's. So write-back waits for git's lock. That leaves the moment between its look and its swap.
An index that stages just what the last one did is refused too, which covers a refresh in that moment, and wrongly refuses an outside `git restore --staged` of main's last staging. A `git add` in that moment is not caught.
