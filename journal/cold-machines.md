# A tree that the machine has not seen

## Problem

With an empty cache a mount asked a door for each file, and the program waited for each answer. A first `rg` of 36,828 files took 12 to 17 s, against 0.2 on a disk and 1.7 with a warm cache.
Siblings waited 100 ms for one another's fetch, and then all asked at once.

## Batches

A miss now also fetches the small files beside it, up to 64 in a call, which the door reads 16 at a time. That begins at a directory's second miss, or its first if a program has listed it. With a warm cache nothing is guessed.

`rg -j4` of Go's source, in a new mount process, on loopback. One run each, at a load of 460 on 32 cores, so only the counts are exact.

| | Calls for contents | Time, s | The mount's CPU for each, ms | The node's |
|---|---|---|---|---|
| One fork, before | 11,914 | 7.2 | 2,590 | 2,400 |
| With batches | **2,546** | 5.4 | 1,910 | 1,950 |
| Eight siblings, before | 11,994 | 11.0 | 755 | 276 |
| With batches | **2,573** | 7.7 | 625 | 235 |

On the whole repository, three runs by turns at a load of about 130:

| | `rg`, s | The mount's CPU, s | A Go build, s | The node's CPU for it, ms |
|---|---|---|---|---|
| Before | 12.4 (12.2–16.9) | 9.8 | 2.4 | 850 |
| With batches | 13.9 (7.2–16.6) | 8.0 | 2.5 | 1,070 |
| And subdirectories listed ahead | 10.9 (8.5–16.2) | 8.3 | 2.8 | 920 |

So batches save four calls in five and a fifth of the mount's CPU, and fetch some files that a build does not read. **No gain in time is proven**: the runs differ by more than the designs. A round trip costs little on loopback, and no slower network was measured.
Listing ahead showed nothing either, and saves no call. It was taken out by the commit "List no directory before it is asked for".

## Siblings

The counts show that siblings already shared nearly every fetch from a quick store. For a slow one, one more now asks every 200 ms, and all after 2 s. Nobody can wait for ever, since a door may be pacing the branch that asked first.
`TestSiblingsDoNotAllAskOnceTheFirstIsLate` has one of 32 ask.

## What is left

The goal of ten times the disk's time is missed. A node that has other callers charges a branch 100 µs for each read and 4 ns for each byte, batched or not. For these files the first alone is 3.7 s, or 17 times the disk's.
A cache on the machine's disk would avoid that from the second mount process on. It is not built.
