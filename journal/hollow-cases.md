# Cases that could not fail

**The problem.** A review of the design (a model's) ran 453 cases with programs that print nothing and succeed, and 101 passed.
Such a case still catches its own bug, as long as its set-up works. It goes on passing once the set-up is refused, or does nothing.

**The trial.** `make test-hollow` runs every case so, with no cluster, in three ways. Each case has a sandbox, since its `kill` and `rm` get empty variables.

| The stand-ins | Cases that passed, of 1,420 | Now |
|---|---|---|
| All succeed | 223 | 0 |
| All fail | 39 | 0 |
| Only merges and reverts fail | 153 | 0 |
| Any of the three | 246, of which 108 had rank A or B | 0 |

Four more showed later: three that were too slow for the first trial, and one once rebases and syncs failed too.

## What was tried

| Option | Result |
|---|---|
| `expect` refuses two empty strings | Kept. It mends 58 cases by itself. An absence is now `expect_nothing`. Of 126 cases that compute what they want, two really compared two empty strings, both rightly. |
| Each other case reads back a value that it wrote | Kept. Most had checked only an exit status. |
| `was_conflict` and `refused_for`, in place of `\|\| exit 0` | Kept. A refusal counts only with its status or its words. |
| A check in `lib.sh` that the cluster is real | Not built. It would pass the trial, and prove nothing about any case's set-up. |
| Standing in for Python and git too | Not built. Cases assert with them, so sound ones would pass. |

The 260 changed cases were run against the product, and none had hidden a bug. One had died unnoticed:
`A-table-restored-by-a-branchs-revert-lands-empty` accepted any failure of its revert, which a newer rule refuses. It now names that refusal.

## What the trial misses

- A case that waits is cut off after 3 s, so a busy machine can miss a hollow one. With `PATIENCE=40` ten are cut off. That run found the three slow ones.
- It stops at a case's first real assertion. A later `|| exit 0` is out of its sight, and about thirty remain, mostly for a read or write that may fail in any way after a fault.
- An open case's new last line has not run, since the case fails before it.
