# What a local mount does ahead of its programs

## Problem

A local mount listed 32,000 names as soon as it was made, a million after 256 lookups, and read ahead in the order of `grep -r`. Agents run `rg`, which walks in another order, and most commands touch little of the tree.

## Options

A repository of 36,828 files and 1 GB, with the mount process's cache warm. Each command is the first in a fresh fork. Medians of three, by turns, in ms: time, and the CPU of the mount process and its scouts.
The load was 60 to 180 on 32 cores, so trust the CPU more than the times.

| | `rg -j4` | `grep -r`, on part | A Go build | Read 300 files, edit 100 | `git status`, no hook |
|---|---|---|---|---|---|
| A disk | 211 | 313 | 1,994 | 119 | 189 |
| As it was | 4,060; 6,730 | 2,167; 2,200 | 2,384; 1,540 | 433; 730 | 1,746; 1,810 |
| No reading ahead | | 1,113; 540 | 2,455; 2,180 | 394; 550 | 1,735; 1,770 |
| And no walk of the tree | | 1,051; 550 | 2,346; 440 | 254; 190 | 1,577; 1,400 |
| No scouts at all | 1,680; 1,600 | 1,098; 550 | 2,234; 370 | 112; 70 | 1,528; 1,120 |

The second and later rows list nothing at mounting. The read-ahead lost even on `grep -r`, once the machine had no idle core.

A scout for the directory that a program has come to halves git's own CPU, from 1,414 to 736 ms, which pays for it. It only costs a program that reads what it looks up.
So that is kept, but it begins after 256 files have been looked up with none read.

**One thing got worse.** In another run the old way's `git status` took 988 ms, against 1,718 with no scouts. It now takes about 1,450 without [the hook](telling-git.md), and 73 with it.

## What is left

`rg` takes seven to eight times the disk's time, and the goal was three. In a profile of the mount process, 13% is answering, 27% is writing replies, mostly to wake the caller, and 41% is waiting for the next request.
`rg`'s own CPU is four times what it is on a disk, since each fork's kernel makes its own inodes and pages. So a mount process that cost nothing would miss the goal too. Only layers that siblings share in the kernel can reach it, or the goal of 100 MB for each.

| Tried for the 41% | `rg` | `grep -r` |
|---|---|---|
| Polling for 100 µs, as now | 2,160; 1,880 | 1,177; 630 |
| Not for 100 ms after losing the core (the commit "Stop polling for requests on a crowded machine") | 2,252; 1,850 | 1,179; 590 |
| Never | 2,584; 1,720 | 1,023; 440 |

Sleeping costs nearly what polling did, and neither wins on both. It is unchanged.

## A machine that has not seen the tree

All of the above had the process's cache warm. Without that, `grep -r` waited for a listing and two fetches in each directory, one after another, and took 30 times a disk's time.
A program now earns two files or listings of credit for each that it uses, and a miss spends that on the rest of the smallest subtree around it. That needs no guess at its order, and fills only the process's caches.

| 11,500 files, and all 46,000 for git; ms, two runs in turn | `git status` | `grep -r` | `rg` |
|---|---|---|---|
| Before | 3,474; 2,238 | 8,745; 8,094 | 5,290; 3,007 |
| After | 2,296; 2,377 | 5,655; 4,188 | 3,730; 3,005 |

The cluster shared four crowded cores with the programs, so only the one that waits alone shows a gain. It was not run on an idle machine.
