# Merging

Two questions: what should land, and how it lands in three stores or none. The options here differ in
whether they are right, so they were settled by counter-example and not by timing.

## What lands

Three cases from the workload decide it.

1. Two winners fork from one prepared branch. Both carry the preparation, which must arrive once.
2. C forks from P at k=1. P writes k=2 and merges. C's merge must not restore 1.
3. Two branches each take 1 from a counter of 10. Both hold 9, and that is a conflict.

| Option | Fails on |
|---|---|
| Compare values with the base | 3: it sees agreement, and loses an update. |
| Compare versions with the base at the fork point | 1: the preparation conflicts with itself. |
| Move the base forward to the source's last merge | 1 and 2, where the earlier merge was a relative's. |
| Record, for each key, every version that the target has received | Nothing, but the record grows with every key ever merged, in each store, and is a reclaim root. |
| **Record cuts: one version vector for each target** | Nothing found. |

A *receipt* says that a target has taken in everything that one cut of one branch holds. A version is
tested against it by its stamp, or by its origin if a merge wrote it. That is a few dozen bytes a merge, in
the manifest, committed by the same entry that decides the merge. The stores need only keep an origin on
merged versions. The rule is on `branch.Merge`.

`TestRandomTrees` checks this against a model with no vectors in it, where each branch keeps the set of
every write in its history. It passed on its first run.

Two consequences took some thought.

- **A deletion always lands**, even of a key that the target never had. Say P adds a key, C1 deletes it and
  C2 edits it. If C1's merge left no trace, C2's edit would land with no conflict, though in the other order
  they conflict.
- **What a merge leaves out counts as received.** A receipt covers a whole cut, so a key that was excluded,
  or settled for the target, is not offered again. That is what git does with a resolved conflict.

Main's receipts go when no branch could still bring those versions. Other targets keep theirs for life,
because their own merges pass that knowledge on. [merging-anywhere.md](merging-anywhere.md) takes the rule to targets that are not ancestors.

## How it lands

Two-phase commit, with the manifest as the coordinator's log, makes the outcome atomic. It does not
stop a reader seeing half: `COMMIT PREPARED` and the shard's reveal cannot happen at one instant.

| Option | Why not |
|---|---|
| Readers check the manifest for a merge in flight | Puts the manifest on every read, and cannot reach clients that go straight to PostgreSQL. |
| Lock the target's tables during the reveal | Stops all of main's SQL, hundreds of times an hour. |
| **Close the staged paths, commit rows, then reveal files** | Chosen. |

Rows go first because only files and objects can be made to wait. A reader that has seen the new rows and
asks for a staged file waits for the reveal. Nobody can see a new file and then an old row.
`TestMergesAreSeenWhole` reads round the three stores while merges land.

## When the coordinator fails

A fixed deadline would have to be long enough for the largest merge, and a dead coordinator would then
block main for that long. So the manifest's leader asks the coordinator whether that attempt is still
running, and ends it after a second's silence. Being wrong costs a retry, because the first verdict in the
log stands. Only the closed phase, which holds up readers, has a deadline.

A paused coordinator can wake after the abort and go on staging. The shard refuses it, having remembered
the id. PostgreSQL cannot be told to refuse a `PREPARE TRANSACTION`, so a sweep rolls back any that belongs to no
merge. `TestCoordinatorDies` and `TestCoordinatorIsPaused` stop it at each step.

A request gets its outcome when its merge has been revealed, not when it is decided. Otherwise a retry
could report a merge that the caller's next read would not find.
