# The versioning scheme

## Problem

20,000 branches each need a writable copy of 2 TB, in stores that may not be patched or rebuilt. A fork
has milliseconds and under a kilobyte. Most branches write a few hundred keys and are thrown away, and
siblings tend to write the *same* keys, because they are attempts at the same task.

## Options

The figures are from a prototype on PostgreSQL 18: 2 million rows, and 100,000 branches holding 3 million
versions on Zipf keys. They are medians of prepared statements, from one run on a noisy machine.

| Scheme | Fork | Read of a uniform key | Read of the key that 76,000 branches wrote |
|---|---|---|---|
| Plain table | A full copy | 87–101 µs | 82–106 µs |
| Nested intervals, split in place (as in Chronos, arXiv 2609.14889) | Constant | 101 µs | 46,679 µs |
| **Versions stamped `(branch, from, to)`, read through cuts** | Constant | 125 µs at depth 1, 132 µs at 30 | 95 µs at depth 1, 97 µs at 30 |

Splitting in place wins on a cold key, and loses 500-fold on exactly the keys that rollouts share. It also
makes siblings lock one row, and needs the user's tables rebuilt without their constraints.

Copy-on-write below the stores (file-system snapshots, or a page server) was not built. It cannot sit on a
managed database or bucket, and pages cannot be merged.

## Choice

A write never touches another branch's version. That one rule gives most of the rest:

- Siblings share no lock, so isolation between them needs no protocol.
- A fork writes nothing to any store, so it is one small entry in one log.
- What a cut shows never changes, so any node may cache it without being told of changes.
- Reclaim can find a branch's versions by its id, so it costs what the branch wrote.

Each store stamps versions with the order that it already has: transaction ids for rows, log positions for
files and objects. A single Tine-wide timestamp would have made a cut one number, but every write would
have had to fetch it, including writes that go straight to PostgreSQL and never see Tine. The price is that
a cut has to line two orders up ([cut.md](cut.md)).

## What it costs

Reads pay for the lineage. Each store hides that differently; see [row-views.md](row-views.md) and
[index-views.md](index-views.md). And main pays for a trigger that keeps what it overwrites
([row-versions.md](row-versions.md)).

## What is derived, not stored

A branch's credentials are an HMAC of its id under the cluster's secret, and its home shard is its id
modulo the number of shards. So a fork's record holds neither, and ids are never reused: a reused id would
revive a discarded branch's password.
