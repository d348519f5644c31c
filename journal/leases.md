# Leases for mounts

## Problem

A mount is only fast if the kernel answers `stat` and `read` from its caches, and a second mount of the same
branch must never see stale data. One mount process serves up to 2,000 branches, nearly all of them idle, and
nearly all with no other writer. Any holder can be paused or cut off.

## One lease for a whole branch

A lease for each path would make every cold `stat` a write. A rollout's branch has one mount, so a lease on
the whole branch is taken once and almost never recalled. The cost falls on a branch that two mounts write in
turn, where each write empties the other's cache. Leases cover files only: an object write recalls nothing.

## The lease is in the log; its term is not

The shard refuses anyone else's file write while a lease stands. That rule needs no clock, and survives a change
of leader with nothing to recover. Keeping leases in the leader's memory would save a log write for each
mount, but a new leader would have to hold *every* write for a full term, eight seconds.

Renewals stay out of the log. A holder renews once for each shard, not for each branch, and the same call is
the long poll on which it hears of recalls. A new leader assumes that every holder renewed just before it took
over, which delays only a write that must recall a lease from a holder that does not answer.

Nodes' own reads use the opposite trade, a half-second promise held in memory: see [index-views.md](index-views.md).

## Rules that close races

- A recall's deadline is the end of the term that the holder had when the recall was made. Otherwise a mount
  that renews but cannot flush, because its kernel holds a directory lock, would block the writer for ever.
- Before it takes a lease away, the leader confirms that it still leads. A successor may have renewed the term.
- A release names the grant that it ends, so a late one cannot end the holder's next lease.
- No lease is granted while a write waits for a recall, or a merge is staged. A busy reader could starve either.
- A write waits for a recall outside the branch's gate, so that no fork waits for a mount.
- A discard ends leases without a recall. What a mount has cached is still the right data.

`TestSilentHolderIsWaitedOut` checks the wait under the same leader and a new one, and fails with `skip-recall`.
