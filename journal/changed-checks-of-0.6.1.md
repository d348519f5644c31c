# Checks that changed after 0.6.0

A fix can pass because its check gave way. So a reader who wrote none of these changes (a model) read every change to a test, case, judge or bound that 0.6.0 had, from `281837d` to `65d88a66`.
The verdicts come from reading, except where a run is mentioned.

No time limit, seed or count of rounds was relaxed, and no test was removed. Two judges accept more refusals than they did.
The first three sections are as of that commit. [The rest](#later-changes) has what changed afterwards.

## Tests and judges

| Check | Change | Verdict |
|---|---|---|
| `test/branching/rules_test.go`, `hasAnotherRow` | A row that was deleted and inserted again must not be joined | Right replaces wrong |
| The same, `hasHadAnotherRow` | `--combine` may conflict if either past has a deletion of the key that some merge has met without both sides having inherited it. At `65d88a66` any deletion would do; its later author narrowed that | **Still looser** than excusing only deletions since the base. A copied mark has the date of the version that brought it, so [one that comes by two routes](rows-and-their-keys.md) can refuse a join. With no excuse but `hasAnotherRow`, two of ten seeds failed at such a refusal. `TestARowThatWasRenewedBeforeTheBaseIsJoined` demands the join where there is one route |
| `test/promises/pasts.py` | A join is not required if the key was deleted since the base | **Looser.** The fix needs that refusal, but nothing was added to forbid the wrong join. Only the Go model does |
| `test/branching/{model,trail}_test.go`, `test/sql/merge_ledger_test.go`, `test/promises/episodes.py` | Work that a branch gave back is not passed on as received | Right replaces wrong: the old rule let a merge land nothing |
| `test/combine/rename_test.go` | "Different files" no longer has a rename against a removal; five rows more must conflict; `f` grows from 2 bytes to 51 | Right replaces wrong: the dropped input must now conflict. A rename by copy is not traced under 16 bytes, and the larger file avoids that |
| `test/combine/ignored_test.go` | The target's ignored `old/a.o` must stay | Right replaces wrong |
| `test/sql/merge_refresh_test.go` | Two refreshes must conflict, and ours gives the earlier result | Right replaces wrong |
| `test/sql/testdata/scripts/domain_overloads*.sql` | Eight statements lose `@refused` | Stricter: they must answer as PostgreSQL does |
| `combine/lines_test.go` | No verdict may differ from git's, at two more shares of recurring lines | Stricter |
| `standin/blobs/server_test.go` | Periodic full comparisons are off | Stricter: they can no longer hide a missed put. These tests no longer exercise them |
| `test/upgrade/upgrade_test.go` | From 0.6.0's archive, files that were given back must neither conflict nor land | As strict: older archives keep their expectation, and nothing is overwritten |
| `test/layout/journal_test.go`, `test/sandbox/checkout_test.go` | Format numbers rise with the formats | As strict |
| `test/sandbox/csi_test.go` | A volume is published again before it must fail | As strict, and as a kubelet now does |
| `manifest/epoch_test.go`; `attach/{attach,digest,root,versions}_test.go` | New signatures, and new tests | As strict |
| `door/sql/durability_test.go`, `merge/exclude_test.go`, `test/branching/scope_test.go`, `test/files/{fsmonitor,reset,upload}_test.go`, `test/sql/alter_test.go`, `test/cluster/faults.go` | Additions only | Stricter |
| `scripts/test`, `test/sql/main_test.go` | Two more jobs, with the lowest thresholds | Stricter |
| `docs/guarantees.md` | Names one more test | As strict |

## Cases

| In `test/bugs` | Change | Verdict |
|---|---|---|
| `B-a-drop-is-missed-if-the-target-has-attached-…`, `B-a-revert-leaves-a-partition-…`, `D-revert-of-a-childs-merge-…-discarded-cousins-work` | The forks that held reclaim off are gone | Stricter in what they demand. Whether reclaim comes first is now left to timing |
| `B-a-drop-is-missed-once-an-attached-tables-description-is-reclaimed` | Merges with `--keep 0` | As strict: a merge that can be reverted now keeps that description |
| `A-credentials-from-after-a-backup-…` | Its functions move to `restore.sh`, word for word | As strict |
| `release` | Knows 0.6.0 | As strict |
| Seven `.open` marks | Removed, and their cases unchanged | Stricter: they must pass |
| `no-case.md` | Four entries and one sentence go; six entries come | No check. Two that went were seen only once, so no run can show that their cause is the one that was fixed |

Of the 119 cases that were reported against 0.6.0, 114 are in `test/bugs` byte for byte, and none is marked open. Two differ only for the linter, as does `bucket.sh`, and are as strict.
**Three were in neither `test/bugs` nor the known issues at `65d88a66`, and each failed when run at `d656e7db`:**

| Case | Result | Note |
|---|---|---|
| `B-a-removed-open-file-reads-zeros-when-the-local-disk-is-full` | 2 MiB read as zeros, with no error | It uses a default mount. The fix with a like name is for local mounts |
| `B-an-open-file-is-cut-at-its-old-size-after-a-reset-has-returned` | 5,000 of 20,000 bytes | Likewise |
| `D-a-reset-kills-a-program-that-has-an-sqlite-database-in-wal-mode` | `SIGBUS` | |

## Sentences that promise less

| Page | What it now says | The promise that it narrows | Verdict |
|---|---|---|---|
| reset | A rebase *copies*, where it *cost*, only what the branch changed. It reads an entry for each file that main changed, and those that it writes count towards a merge's limit | P145: a rebase costs what the branch changed | **Weaker.** The price of keeping inode numbers and times |
| limits | When a change inside a path parts a hard link, other mounts lose their locks on it | P20: locks hold across mounts | **Weaker:** a lock is lost with no fault |
| local-mounts | A default mount loses its locks when a local mount writes anything | P20 | The same, but an error replaces a lost update |
| reset | A sequence that the branch set stays, *unless* main has since drawn from it and written to its table | P156: a branch shows each where it last set it | **Weaker** than the promise, though better than 0.6.0 |
| schema-changes | Two transactions that each write and then change the schema deadlock | P18, P19: as PostgreSQL would | **Weaker.** An open bug, whose case fails on 0.6.0 too |
| compatibility | A lock on a partition is one on its table. After another's schema change, a transaction above `READ COMMITTED` reads by the old schema, and most of its writes fail | P18, P19 | **Weaker:** waits and failures that PostgreSQL does not have |
| compatibility | A rebase or drain stops a procedure that has committed, with `55000` | P99, P117: a statement that is its own transaction goes on | An exception. It replaces advice to repeat committed work |
| real-databases | A copy whose unlogged rows a crash emptied is refused | P106: each is exactly as it was | An exception. A refusal replaces a wrong answer |
| operating | A restore revokes every scoped token. A backup is refused if clocks are a minute apart | P57 | None lost for branches; both are costs of fixes |
| combining, files, merging, schema-changes, refusals, objects | New conflicts, `R140`, and a 409 for a reused invocation id | P33, P34, P83, P146 | More is refused, each for a listed reason, in place of a silent wrong result |
| known-issues | Once a change of key is reverted and the row edited, an earlier fork's children conflict, and `--combine` does not join it | P29, P33 | An open bug, probably from the new marks. Not run on 0.6.0 |

## Later changes

Each was read by a model that had not written it. No bound or seed was relaxed. Three tests cover less than they did, and one case became two, of which one is open.

| Check | Change | Verdict |
|---|---|---|
| `TestRandomTrees`' rules | `hasHadAnotherRow` is gone. A join is allowed only where both sides have [the base's row](rows-and-their-keys.md#births), and no other row's past excuses its refusal | Stricter. This ends the looseness in the first table |
| Its reclaim, in `38d11579` | Runs only after every 40th step | **Narrower:** no merge races with reclaim, and a seed has one history. Another timing had found [a bug](bugs/rows-that-one-merge-chose-passed-for-halves.md), which has its own test now. No failure was found to be hidden: with reclaim running freely every 50 ms, seeds 1 to 16 passed, and every 8 s, which had shown that bug, seeds 1 to 4 |
| `TestNoStoreOutlivesAReset`, in `3aa109ac` | The reset runs in the background | **Looser.** A reset need no longer return while a page is held |
| `TestAWriteThatAResetHasBarredIsNotRead`, in `429a470b` | Its program looks for a journal before it locks, as SQLite does | As strict about what is read, but **narrower**. The old program fails in a local mount, five times of five: its next transaction gets `ESTALE` too. The manual allows that |
| `D-an-open-file-takes-no-write-once-a-rebase-…`, in `0eeafeca` | One rebase, where it had two | **Narrower**, and not hidden: two are the open `D-an-open-file-does-not-follow-a-rename-through-two-rebases-at-once` |
| `A-a-direct-read-into-a-mapping-is-lost-if-another-program-…`, in `53a4e2f3` | A paused source holds the read, and the reader's own process opens the file once | As strict: it fails on the commit before its fix, with all 16 pages lost |
| `test/files/victim_test.go` | A cache directory that cannot be removed no longer fails a test | As strict about mounts |
| `D-an-operator-cannot-read-a-table-on-a-row-host` | Removed | As strict: `D-on-a-row-host-an-operators-function-cannot-read-a-table` shows the same |
| `ancestry/testdata/since`, and its model | One merge lands, where it had to be joined. A choice must give way | Stricter |
| Two cases of crashes, in `eb59b960` | The WAL writer is paused only while it sleeps | As strict: both fail on 0.6.0 |
| The file door's `fuzz_test.go` | Writes have gaps, drawn from a stream of their own | Stricter. The SQL door's is unchanged |
| `TestBurstsOfFaults` | A keeper starts once its old port refuses connections | As strict. Only keepers that share a process inherit each other's listeners, and one that stays open still fails the test |
| `TestAChangeOfLeaderSpoilsAFreeze` | The leader is asked to step down until it has | As strict about the freeze. It no longer demands that one request is enough |
| `TestASetFindsADuplicateThatIsBeingCopied`; three tests of pools, in `d3229216` | New signatures | As strict |
| `test/layout/journal_test.go` | Four new digests for format 2 | As strict: no release has that format |
| `TestInterleavedSessions`, `merge_references_test.go`, `merge_renames_test.go`, `recopy_test.go`, `D-a-winner-that-never-commits-…` | Additions, and a shared set-up | Stricter |
| `docs/guarantees.md`, against 0.6.0's | Syncs, locks and indexes that are built ahead are now checked under faults | No promise, bound or assumption is weaker. The page promises more of syncs and locks |

## Later changes to the promise check

For each rule that changed, the reader wrote a record with the fault that it might now excuse. Five holes showed. Each is closed, and has a test that fails on the judge before it.
The records of runs 42 to 56 have the same breaches with and without those mends, so none of them had hidden a fault there. The mends have had no second reader.

| Commit | The judge accepts | Planted | Verdict |
|---|---|---|---|
| `fc81fd16` | Less: `53300` only after its wait, no second conflict at a chosen path, and a 503 only during a fault | A 503 that quotes `42P01` during a fault | Stricter, but **missed**, where 0.6.0's judge saw it. Now only the timeouts `25P03` and `55P03` are excused |
| `ba454893` | A sync over a path that the branch has as a taken-back sync left it | Another's removal is overwritten, with no reset, after a killed sync that never landed | **Missed.** Each world now has its own landed syncs |
| | | Another's edit after the reset is overwritten | Caught |
| `f0449c5f` | A row lands whole after a join left part of it out | It overwrites the target's edit from before that join, or after | Caught |
| | A diff omits what the ancestor had left out when it was taken | It omits a later change | Caught |
| | A rename's choice has not written the old name | A revert removes a later write there | Caught |
| | A refusal of choices that keep an entry and reject its directory | Only its author's: both are rejected | Caught |
| `1203c42f` | A conflict over a column's place, if the table has changed | Another conflict over that table beside it | **Missed.** Each must now give that reason |
| | A child's column lands though its parent gave it back | It lands from that parent | Caught |
| `97bbabb4` | Ours removes a rename's new name in a revert, as in a merge | It removes a file that was added or edited there since | **Missed, in merges too**, and that is a loss. It now covers only what the other side had seen, or what has its own choice. Tried by hand, Tine reports a conflict for each |
| | The reset of an HTTP connection that was idle during a fault | The fault was another machine's | **Missed.** It must now be that node's |

Two things stay looser.

- **A removal after a reset can be overwritten.** A checkout syncs a file's removal, and then a new file there. A reset takes both back, and another client removes the old file. Tine's next sync sends the new one with no conflict, and the judge accepts that.
  Sending both syncs again would end the same way, and no contents are lost. But it reads P86 by contents, and the manual's sentence that allows it came in the same commit as the judge's rule.
- **The recorder takes one side for all the conflicts at a path**, since `1203c42f`. No run tries opposite choices there.

## Changes from run 61 on

Each rule has records in `test_webs.py` or `test_faults.py`: one that must pass, and planted ones that must fail. They were written by the author of the change (a model).

| Change | Now accepted | Must still fail |
|---|---|---|
| The ladders kill a mount process of their own, as they were meant to | Fewer faults: the other work's mounts are no longer taken over every few seconds. No rule or bound changed | A run in which the two processes are the same |
| `departures`, for run 58 | A session ends by a relocation that answered "is decided" or "has happened", until the cluster is repaired | It ends later, or after any other refusal. New: such a relocation leaves the branch where it was |
| `base_values`, for run 60 | A renamed file counts as unedited if it equals either of two bases, so theirs must keep its new name out. A choice for its directory may be refused if it differs from either | The new name lands, whichever base it equals. [Tine did that](bugs/a-rename-of-a-file-with-two-bases-was-not-traced.md) |
| `may_be_one_update`, for run 49 | After theirs, a further conflict at a row that may be the other half of a change of key. Replayed, that happens in the table that has only a key | The row has other values, or is in another table; both rows go; the choice was ours; the conflict gives no such reason |
| `misfits`, for runs 64 and 65 | A fork's diff omits what its parent's may: a change that the ancestor had left out when the parent last took it | The ancestor left it out later, or was never taken |
| `agent reset`, for run 61 | In `limits`, S3's 503 "reset or rebased during the request", as `docs/reset.md` allows | No reset of that branch overlaps it; any other 503 |

## The last reading

A model that wrote none of them read the changes after `1b3d7ee2`, and planted 14 records of its own. No bound or seed was relaxed. `429f5a8c` changes only this page.

| Change | Planted, or read | Verdict |
|---|---|---|
| `367fc810`, the ladders' own mount process | The 3 s are promised after one fault, so the probes' process should not be killed too | Right, but **narrower** for P118. No heir now takes over dozens of busy mounts, or one with SQLite, locks or a reset under way. It also took away the trigger of run 60's waits, so only `TestAFirstRenewalIsNotTakenToWaitOnPurpose` guards their fix |
| `896b185d`, `departures` | Caught: "is decided" with no fault, a session that lives on without its table, and another error. **Missed:** a second session ended for the same relocation, before the repair | As strict as P117, bar that. The record cannot say when the branch left |
| `base_values` | Caught: theirs drops a new file that equals an older base, or none; a rename lands over the other base with no conflict | As strict. A directory's choice may be refused more often, where there are two bases |
| `may_be_one_update` | Caught: the half is dropped unasked, there was no choice, or the half is an edited row. **Missed:** a conflict at a new row that equals the target's edit | It compares with the target's row, and not the base's. So it also objects if the new row equals the base and the target has edited that. Neither can hide a loss |
| `agent reset` | Caught: a 500, and a cut connection, during a reset | As strict as the manual |
| `bb9af418`, `misfits` | Read only. The fork need not have merged anything itself | Looser, by what its parent's diff could already omit. Contents are judged as before |
| `test/files/programs_test.go` | Leaves writes unsynced at resets, and shares a page. Its new step lets an `fsync` fail once, even with no reset | Stricter |
| `TestAnIndexThatWaitsForAMergeHoldsUpOnlyItsTable` | Its holder takes one more lock, since a build no longer waits for the others | As strict |
| `TestAKilledRunLeavesNoDirectory`, `tenancy_test.go`, `test/layout/journal_test.go` | A process of its own, a real lock, and format 3 | As strict |
| `D-an-export-whose-operator-classes-share-a-family-…`, `reset_instant_test.go`, `test/cells`, and the other tests and SQL scripts | Additions only | Stricter |
| Eight `.open` marks | Removed. Five have a narrower case that is still open: after an exclusion, `sslcrl`, a concurrent drop, a unique expression, and `SET seed`, as of `b3ceb100` | Stricter |
