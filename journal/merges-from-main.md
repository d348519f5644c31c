# Why a merge from main was slow, and kept starting again

**Problem.** On an idle machine the promise check failed at seed 60211: a merge of main into a fork took 78 s, over four faults. Runs 55, 71 and 73 had the like.
Such merges took 4 to 14 s at the median, against 0.3 s for others.

**Wrong guesses.** That `bringTables` asked the source's host, and that the cost was the number of tables, or planning. A build that logged each statement of a slow staging showed none of them.

## What it was

| Cause | How it showed |
|---|---|
| They are large. Other clients of the check put 30,000 rows into one table of main's and update 6,000 of another, and a merge from main brings all that. | 36,000 to 78,000 rows in each of the slowest, where a web's other merges have under ten. |
| Each row cost 0.17 ms. Every pass searched main's history and origins again for each key, mostly for marks and merges that it did not have. | The same 36,000 rows took 6.3 s on an otherwise empty cluster. The profile was flat, and all in searches of indexes. |
| A fault of **any** node started one again. The client waits 6 s at each node in turn. While it waited at a silent one, the coordinator heard from nobody for 3 s, and gave up. | By reading. It is why a merge had to fit between two faults, and not only between two faults of its own servers. |
| They wait for each other. A merge that has read a table keeps the host from dropping one of its indexes, so the table falls behind, and whatever needs it waits. | Waits of up to 10 s for that lock in the hosts' logs, and 4 s in "cutting its source". |

## What changed

| Change | Staging 36,000 rows, in ms | Before | After |
|---|---|---|---|
| One grouped pass over main's writes (`main's writes`) says which keys can have a mark | Finding marks | 999 | 83 |
| The same pass gives each key's stamp, unless a merge wrote it | Writing versions | 1,711 | 1,327 |
| With that, a short history that no merge wrote is read in one search (`short past on main`) | Judging | 2,749 | 1,212 |
| None | Storing pasts | 536 | 515 |
| | All | 6,291 | 3,472 |

Each is one run, on eight cores of a busy machine. `TestAMergeFromMainSearchesAFewTimesForEachRow` counts the searches, and `TestShortPastsAreReadAsLongOnesAre` compares the two readings.
Merges into main do not try the short reading, since most bring a few rows, and it would only add to their planning.

An attempt at a merge into a branch now waits for a repeat for 3 s and twice its age, up to 15 s. One into main, or a rebase, still waits 3 s, because it may hold up everybody.
The price is that an interrupted long merge keeps its target's writers waiting for up to 15 s.

## Not done

- The wait for a dropped index. The host could go on applying rows if the index cannot reject any, but the drop must then never queue for its lock.
- Reading main's news once for all passes. A prepared transaction cannot have used a temporary table.
- Taking main's changes without copying them. That is a rebase, which the manual advises.

## A dry run that altered nothing

The first run without faults also refused a dry run into main: "cannot tell". Its source had taken main's schema changes, and had none of its own. That was enough for the two seconds' limit on a rehearsal, though it locked no table.
Such a dry run now has no limit, like one with no schema change (`TestADryRunThatAltersNothingHasNoLimit`).
