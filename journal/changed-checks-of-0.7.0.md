# Checks that changed after 0.6.1

A reader who wrote none of these changes (a model) read each change to the fault tests, judges and models below, from `7bd2684` to `b28e599c`.
The question was whether each is as strict as before, but for what a new rule changes. The verdicts come from reading, except where a run is mentioned.

No seed, count of rounds or bound of a judge changed. One test's cluster got a longer time limit, and three workloads changed with the rules that they test.
One check had become looser than its rule needs, and is mended. The cases of `test/bugs`, and the tests of mounts, were not read.

## The promise check

| Check | Change | Verdict |
|---|---|---|
| `episodes.py`, reverts | Demands a refusal where a merge brought a branch more than its descendants' work, and forbids one elsewhere | Stricter. A revert had two allowed outcomes at some cells, and now has one. The read after a refusal shows that it changed nothing |
| `episodes.py`, diffs | One base against an ancestor | Stricter |
| `pasts.py`, `must_join` | Rows that were inserted apart need no join | Looser, and right: the manual calls them a conflict. `join` already excused them, unless one side's values equalled the base's. What a merge may leave is unchanged |
| `faults.py` | A third wording for a full server | As strict: it still needs SQLSTATE `53300`, a login to a real database, and stock limits |
| `checkouts.py` | After a move, a sync must be refused until it is forced | Stricter. A killed sync may no longer land after a move, the directory must stay as it was, and the allowance for a sync that a reset took back is gone |
| `checkouts.go` | Two in five disturbed syncs have `--reapply`, where they had no flag | **The workload changed**, as it had to, or most would be refused. `--reapply` is judged for clashes as a plain sync is, and `--overwrite` is as frequent as before |
| `counters.go`, `counters.py` | None | As strict. They never move an SQLite database that has changed, so only `test/files` checks that rule |
| `corrupt.py`, `test_webs.py` | Planted bugs about giving work back go, or plant the opposite | As strict for today's rule. Old reverts that gave work back have one case, and the archives of `test/upgrade` |
| `web.go` | None | **It reaches less.** It draws reverts as before, and a branch now refuses many of them, so fewer land under faults |
| `test/weave` | New | It fails unless reverts both land and are refused, and finds a planted bug. It never excludes a table without a key, and has no resets or relocations |

## Other tests

| Check | Change | Verdict |
|---|---|---|
| `test/chaos` | Adds its hosts with `NoStandby` | As strict: no check, fault or timing changed |
| `TestRefreshAndRevertSurviveTheirCoordinator` | Reverts a child's merge, where it reverted the refresh | **The workload changed** with the rule. As strict: the same kills at the same steps, and the revert now also restores a changed value. A removal has been added |
| `TestRandomTrees` | Demands the refusal, and has no giving back | As strict, and the bound on tolerated conflicts stays. Its seeds play other histories. It never reverts a merge if `--since` leaves it unsure whose work came |
| `TestRandomLedgers` | Only main reverts. A copy that was left out cancels its own removal | **The workload changed** with the rule, and the model after seed 2 had failed. Right replaces wrong: the old model had a branch lose a row that nobody had deleted, and the new one still allows just one result. `TestTheRemovalOfACopyThatWasLeftOutCostsNoOther` now says so with no model |
| `TestEachWriteIsAppliedOnce` | A retry that was overtaken must get 409, and a late first attempt could get either that or success | **Was looser**: the late attempt could be acknowledged for a write that no longer stood, or refused for one that did. It now has one right answer |
| `TestAWriteThatIsRepeatedAcrossMovesHappensOnce` | The repeat must get 409 | Right replaces wrong, and exact |
| `test/online` | A dry run may rehearse for a minute, where the product allows 2 s | **A limit was raised to pass**, on starved cores. No test there asserts that limit, and `TestADryRunTriesTheSchemaChanges` still shows that a rehearsal is ended. Nothing checks that the default is 2 s, and nothing did |
| `refusals.sql`, `ddl_objects.sql`, `test/usage` | No longer expect a policy, `ENABLE ROW LEVEL SECURITY`, `REINDEX TABLE`, `unaccent` or a column added with no default and given one to be refused | Those now work, and are compared with PostgreSQL. Where a test needed a refusal, it has a rule, `REINDEX SYSTEM`, `hstore` or a volatile default. Nobody else has checked this |
| `TestSetsEqualRows` | Draws upserts too, over 500 steps where it had 400 | **The workload changed**, so its seed plays other statements |
| `test/upgrade` | Releases from 0.7.0 on are recorded without a branch's revert of main's work | As strict: earlier archives keep it, and so does 0.6.1's, which its own source recorded |

## What the reader then tried

| Trial | Result |
|---|---|
| 65 random histories on two row hosts, with and without keys: 539 merges, some with `--since` or `--exclude`, 40 resets, 39 rebases, 83 relocations, discards, and reverts of reverts | 168 reverts landed, 66 of them in branches, and 107 were refused. No branch removed another's rows, none was refused a plain descendant's merge, and `tine log` offered just those that were allowed. 205 diffs were the difference of two states. Those against main were skipped after `--since` or `--exclude` |
| About 200 statements on [hidden names](hidden-names.md), beside PostgreSQL, on main's server and on a row host | A name of 32 hexadecimal digits kept its prefix in messages, which is fixed. A user's own `tine__` is lost from messages, which is an open case |
| Two forks that 0.6.1 made with types of every kind, after the upgrade | No wrong value. Preparing them [stopped a row host](bugs/a-row-host-stopped-at-mains-copy-of-a-forks-composite.md) |
| Merges that 0.6.1 had kept, after the upgrade | Main's, and two children's with their own types, were reverted. A refresh, and an old revert of one, were refused |

Three errors remain that the hidden names cause, and have no case. `f.parameter` fails in an SQL function if a relation is also called `f` and either its columns are unknown, or an outer one has that column.
So does `f."$1"` in PL/pgSQL. And of two checks of a domain that both fail, the error can name the later, if one's name has over 57 bytes.

## With drafts, sealed databases and warm mounts

| Check | Change | Read by another |
|---|---|---|
| The promise check's real databases | Forks no longer wait for their sessions to close. A relocation may no longer be refused for one, nor a rebase end a session. | No. It is stricter. |
| Its handles, with `--shared-machines` | A branch may leave a host that has failed over to another's machine. | Yes. A test shows that no other move passes. |
| Its census, with `--shared-machines` | **Looser:** it allows one set of rows under an unknown id for each move of a live branch. It counts those, and does not match them. | Yes. Other runs are as strict as before. |
| `test/cost/testdata/cliffs.txt` | **Looser** for two old cells: a drained fork's `page/after` from 1.9 to 2.7 times its bound, and a row host's `group/all`, new at 1.2 and not traced. It also lists 15 cells of new shapes. | Yes |
| The lock limit's test | Back to 20, but for its two copies, which stay at 40. | It was changed by its second reader. |
| The test of autovacuum | Watches its own table's worker, and not the one with the greatest process id. | Yes |
| `test/sql`, two tests of hosts and nine cases | Ask for hidden forks, which are no longer the default. | No |

## The last reading

Another reader who wrote none of the product (a model) read every change since `7bd2684` to `docs/guarantees.md`, the benchmarks, `test/chaos`, `test/failures` and `test/cost/testdata`, and those to `test/promises` since `b28e599c`.
Of the Go tests' changes up to `e6045349`, it read only those that remove an assertion, a count or a wait. From there to `b9472873` it read all. The cases of `test/bugs` before `e6045349` were not read.

### Promises and recorders

| Check | Change | Verdict |
|---|---|---|
| `guarantees.md`, `check.py` | Rows answer 10 s after a primary fails, where it was 15 | Stricter. No promise was removed from the page. |
| `moves.go`, `moves.py` | Sessions stay in a real database through forks, its children go to any host, and neither a relocation's refusal nor a rebase's end of a session is excused | Stricter |
| The census | Allows strays for moves | Looser only with `--shared-machines`, and only in the first census. The last, with just main left, allows none. Not restored, since a client cannot learn a moved branch's ids in the servers. |
| `test/chaos` | Half of the merged rollouts write again, where a quarter did. As many merge again. Four more planted bugs, and a fault by name | Stricter. Its seeds draw other numbers. |
| `test/failures` | New | Its bounds have not changed since it was added. |
| `cliffs.txt` | New, so looser than no release's. It lists 38 cells, up to 19 times their bound | `make cost` ignores the list, and fails for them. |
| The promise check | [Four more kinds of work](what-the-recorders-reach.md), a drain, and the witness on one host | No check or bound changed, but more reverts on main excuse more rebases that ask for `--drop-left-out`. A seed deals other faults, one in 35 is now the mild drain, and one host no longer takes the stand-in's way without a witness. **The reader wrote this, and nobody else has read it.** |

### Benchmarks

The operations, their mix, the data, the pace and the model that checks each answer are unchanged.

| Change | Verdict |
|---|---|
| `--trace`, `--start-at`, and loading only the rows | They add nothing to a run without them. |
| With a relay, a failed call is repeated at the same address | Harder: the benchmark no longer picks the next node for the relay. |
| `--fair` counts only its own relay's CPU | Right. On a machine with other relays, 0.6.1's figure was too high, which is no gain of 0.7.0's. |
| `scripts/bench-agent` no longer turns real databases on | **The settings changed**, to the defaults. Its tests now run in hidden forks, unless it has a row host. Neither form is that of 0.6.1's figures. |

### Tests

| Check | Change | Verdict |
|---|---|---|
| `TestDrafts`, the merge | Only `40001`, where `23505` passed too | Stricter |
| `TestSetsEqualRows`, `TestSetsTakeNoLockForEachRow` | Also run by main's plan | Stricter. The bounds on failures are the same for each side. |
| The tests of warm mounts | The process waits a minute for users to let go, and for a scout, where the product waits far less | **A limit was raised.** The test of a mount that is still held keeps the second. That a mount is kept within the default is now shown only by the promise check's count. |
| `TestAClientOfALostMachine…`, and the relays of `test/hosts` | The waits for a redirect and a failover are minutes, and a node always asks afresh whether the host has failed over | **Limits were raised.** They check where a client goes. How soon is left to `make failures`. |
| `TestRandomSchemaHistories` | Each table's key has its own name | **The workload changed.** The model did not know the conflict of two keys of one name, which its histories now never meet. |
| `TestARebaseEndsNoConnection…` | No longer runs beside others | As strict |
| `TestAgainstModel`, in the index | Compares the bytes that are kept, and not the blobs, since shards may hold them | As strict for a leak |
| `TestAMergeThatLandsInStepsIsWholeThroughFaults` | Waits until every node is up before its later requests | As strict about the merge. It no longer asks a node that is still starting. |
| `TestDefaultPrivilegesLandWithWhatFollowsThem` | Its login is a member of the other role | The set-up changed, and no assertion |
| `test/cost` | Stops a row host's pruning too before it measures | As strict: no bound or cliff changed |
| `scripts/lint` | No longer runs `go vet` by itself | By its author, the linter has the same analyzers but `loopclosure`. The reader did not check that. |

### The recorder's own changes

Another independent reader (a model) read the changes that were made to the promise check for the release, but not its workloads `warm` and `plans`.

| Check | Finding | Now |
|---|---|---|
| A clerk of `tills` waits 16 s, so that a node which wakes can go on with its draft | A stall of 8 to 16 s with no fault passed | The judge breaks `time` for it |
| `moves` excuses a refusal that asks for `--drop-left-out` beside a revert on main | Right by the manual, but the new late reverts cover most of a run, so a false refusal is usually excused | **Weaker.** Run `--work moves` without `reverts` to check it |
| `TestANodeThatFailedIsPassedOverUntilItPassesACheck` | It demanded that a well node is still passed over, although a check under way may have passed | That assertion is gone. The one that an unwell node is passed over stays |
