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
