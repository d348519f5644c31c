# Checking winners before they land

## Problem

Two winners' migrations each passed their own tests, both landed, and together broke main. A check must run on main *with* the winner, and with every
winner that lands before it. Checks take a minute and 300 winners come in an hour, so one at a time gives a fifth of the rate.

## Options

| Option | Why not |
|---|---|
| Lock main during the check | 60 an hour, and the engineers wait |
| Check a batch together, and bisect on failure | A winner is landed in a state that was never checked by itself, so no later revert is safe; one bad winner delays the batch by several checks |
| Fork each trial from the trial before, and merge the trial into main | The chain never sees main's direct writes, it grows without end, and whatever the check wrote would land |
| **A fresh fork of main for each trial, which takes the winners ahead** | Chosen. A trial costs a merge for each winner ahead: five at the target rate, and at most fifteen. |

Only the last was built. The queue lives in the client, since the check is the caller's code. The cluster adds one thing: a merge can be made conditional on the target's last merge.
That makes the queue safe against other queues and people, at the price of checking again.

## What "exactly what was checked" means

- The winner is frozen as a snapshot first, so an agent that is still writing changes nothing.
- The snapshot is merged into main, not the trial, so the check may write freely.
- A verdict, good or bad, counts only once every winner ahead has done what the trial assumed. A winner that fails because of one ahead that is then turned away is checked again.
- Direct writes to main after the trial's fork are not checked. Holding them up was the first option.

## A wrong guess of ours

At first each winner left the queue when it noticed that its trial was spoilt. Until then new trials took it in, and were spoilt in their turn. On a slow machine three winners chased one another
for minutes, and none ever reached the front. Now a winner that leaves takes with it, in the same step, all that assumed otherwise, so the oldest in the queue always gets a final verdict.

## Rate

`TestAQueueOverlapsChecks` has six checks wait for one another, so it ends only if they overlap. With 16 places and checks of a minute the queue's bound is 960 an hour.
Each winner that is turned away costs those behind it one more check.

One run of the Python queue, on a crowded machine, offered 30 winners eight seconds apart. All committed to one repository and were merged with `combine`, each check slept a minute, and the eighth was bad.
The other 29 landed in 293 s from the first arrival, which is 356 an hour. The seven behind the bad one took 121 s, and the rest 60 or 61.
