# Checks that changed after 036ca80f

An independent reader, a model that wrote none of these changes, read each change to an existing test, case, judge or script from `81897738` to `986abc3c`.
It also compared the 121 cases of an independent test with their copies in `test/bugs`. Verdicts come from reading, except where a run is mentioned.

No seed or numeric bound changed, and no case that passed has been marked open. Checks that only gained assertions are left out.

## One promise is narrower

`036ca80f` promised that a fork's new index lands if its functions only compute. [That judge was unsafe](bugs/an-index-that-seemed-to-compute-ran-as-tine.md), and the table's owner now decides.
In `tine dev` a superuser owns the tables, so an index on a function that is just `SELECT lower($1)` is refused. In a run it landed with `036ca80f`, was refused now, and landed once an ordinary role owned the table.
The manual and the changelog say so. After this reading it became an open case, `rights/D-an-index-of-a-forks-function-is-refused-on-a-superusers-table`.

| Check | Change, and why | Verdict |
|---|---|---|
| `TestAnIndexLandsIfItsFunctionOnlyComputes`, renamed | Harmless SQL and PL/pgSQL functions on a superuser's table landed, and must now be refused | **It expects a refusal of work that was promised.** |
| The same test, later | The index that lands no longer has two tables of a superuser's beside it, since new functions now go to the schema's maker | **The set-up avoids a further refusal**, which a new row of the test expects and the manual states. |
| `ddl_extensions.sql` | Gives its table to an ordinary role, so that its index still lands | **The set-up avoids that refusal.** |
| `TestABranchsCodeRunsAsTheTablesOwner` | An index of a PL/pgSQL function on an ordinary role's table was refused, and now lands | Looser, with the rule. It asserts who runs the function in a merge, `ANALYZE` and `REINDEX`. No test indexes a definer there. |
| `rights/A-an-index-that-only-computes-…` | None, but `attach` now refuses its login, which it accepts | **It never reaches its index**, as a run showed. With `CONTROL=1` it does, and passes. After this reading it was given that other login for good. |

## The others

| Check | Change, and why | Verdict |
|---|---|---|
| `operating/A-an-upgrade-after-a-crash-puts-forks-…` | Waits for the cluster before its reads of 6 s, since a host now serves only once it is upgraded | Looser in time, and as strict about rows. It passed without the wait in one run. |
| `TestOneRolloutsCounts` | Autovacuum is off, since it made backends plan again by the clock | Looser: the bounds stay, and those plans no longer count. They were 72 to 122, and are 70 to 100, against 140. |
| `.ci/run`, `scripts/test`, `TestListingResumes` | Phases run in turn, and that test alone, since starved cores broke time limits | The same checks and limits under less load, which had shown real bugs. |
| `TestEachRefusalOfAMountIsCounted` | Allows the node's own code beside the mount's, since the door now counts its refusals | Two more codes pass, each only with its errno, and `too_large` now only with `EFBIG`. No fault is hidden. |
| `TestARevertFindsWhatLayAroundItsFiles` | Edits a page, since a mere checkpoint is no longer a change | As strict: the same conflict and rows. |
| Warm mounts' tests, the work `warm`, and two promises | Removed with the feature, which leaked between branches | Right. New cases hold the leaks. |
| The archive `0.7.0` | Replaced by one that `036ca80f` stored | Right: that was released, and the old one's formats never were. |
| Tine's login in the tests | `forker`, as in the manual. Three cases' URLs follow, and `TestIntrospection` masks that name too. | As strict. In a run, two of the old URLs were refused because a host's user must be main's, as the manual says. Far fewer tests now attach as `postgres`. |
| Two tests of `vet_test.go`, `TestWritesAreHeldToTheTypesOfTheForksInstant`, and two cases of `main` | Give their functions to `postgres`, since `forker`'s are not trusted | As strict, and [that rule](../docs/attach.md#what-main-refuses) is old. A new `tine dev` cluster now meets it: `CHECK (VALUE < most())` on a domain is refused there. |
| `operating/B-forks-draw-the-same-keys-…-being-upgraded` | Waits for a format above 7, and not for 8 | As strict. It and one of those URLs are the only differences in the 121. |
| `uncounted.txt` | Lists `role %q does not exist`, for `OWNER TO public` | Right: PostgreSQL fails that in the same way. |
| `test/layout` | The mount journal's new format, and the nodes' new greeting | Right: both changed. |

## A second reading

An independent reader (a model), which wrote none of these changes, read those from `036ca80f` to `81897738` and from `986abc3c` to `62fab5a3`: in Go tests, cases, judges, bounds and the scripts that run them.
It found none that hides a fault. No case that passed has been marked open, and no case is gone.
[The earlier readings](changed-checks-of-0.7.0.md) of the promise check, `cliffs.txt` and the tests' waits hold, and are not repeated.

| Check | Change, and why | Verdict |
|---|---|---|
| Nine cases of `assorted` and `operating` | Ask for hidden forks, since real databases are now the default | As strict. In a run, all nine also passed as they were, with the default. |
| `scale/C-a-busy-stock-server-…` | Each session opens a transaction, since an idle one now makes room | **The workload changed.** As it was, it fails: 8 sessions get in, and it allows 4. That is the new rule, which `TestIdleSessionsMakeRoom` checks. The bound stays. |
| `sql/B-a-forks-error-drops-the-hiding-prefix-…` | Two more assertions, and no mark | Stricter |
| The other changed cases | Name the manual's new pages in comments, or are in the table above | As strict |
| `test/sql` | Its nodes make no real databases on main's server | As strict for hidden forks. It no longer runs the default there, which is left to `test/realdb`. |
| `TestABranchHasDatabasesOfItsOwn`, `TestForksCarryIt`, `TestAResetCarriesIt`, `TestALodgersBranchesAreSharedOut…`, and `EXPLAIN` in `test/usage` | No longer expect refusals | Right: each of those now works, and its result is asserted. `TestForksCarryIt` lets a snapshot's `DO` block write, if no later session sees it. |
| `TestSetsEqualRows` | A third side, and bounds for each side | Stricter. The bounds are the old ones, divided by the two sides. |
| `TestGatheredAnswersArriveWhole` | Removed with the code that it tested | As strict: `TestEveryRequestIsAnsweredAsByNetHTTP` compares such answers with those of `net/http`. |
| `test/counts`, `TestLockedWorkHasALimit` | Lower bounds | Stricter |
| `TestPython` | Builds its wheel without the profile | **Looser:** no test builds the wheel as a release does. |
| The shapes `rebuilt` and `programs` of `test/combine` | An engineer's file in a build went, and now stays, unless it is an object file or a replaced package's | **The workload changed** with the rule, which loses less. So a stale `out/a-1` now stays on main beside `out/a-2`, as the manual says. |
| Five waits for a lock, and one for write-back in `test/attach` | Pass over a table's extension and other databases' waits, and wait for the real file | As strict |
| `scripts/lint` | No `go vet` | The linter's standard set has `govet`, with the same tag. |
| `TestAnIndexOfAFunctionLands…` | Two formulas land again on a superuser's table, and four more functions are refused | Stricter |
| `test/layout` | Another digest for the mount journal's format 5 | Right: that format is not released. |

### Steadiness

The same reader asked of each new test what a stall would do to it. **It wrote these changes**, and the [third reading](#a-third-reading) covers them.

| Test | What a stall did | Now |
|---|---|---|
| `test/bugs/run` | Mount processes and relays outlived their cases. A later case whose shell had the same process id could take one for its own. | It ends whatever is left in a case's network. |
| `TestANodeThatWakesAfterAFailover…` | The node could pause at the reclaimer's cut, and the test's login then hung | It logs in first. If the insert had not committed before the pause, it may succeed, and must then be served. |
| `operating/A-removing-a-host-discards-another-hosts-…`, `main/D-on-a-row-host-a-read-that-waits-…` | A transaction of 4 s ended too soon, or began too late | It lasts until the next step has been reached. |
| `core/A-commit-prepared-…` | Knew one of the two wordings of the refusal, and waited 20 s for it | It takes either, and looks for at least as long. |
| `files/A-a-store-to-a-mapping-…`, `core/C-groups-never-settle-…` | The set-up missed its moment | The set-up is repeated. A wrong result is not. |
| Three upgrades from a crashed `036ca80f` | The hosts' upgrade counted against a query's 10 s | They wait for the cluster first, which is looser in time. |
| `scale/C-a-move-holds-…` | A write that came before the hold left the drain 10 s for its whole copy | The write still has 40 s, and both have 50, as they had together. |
| `scale/D-a-long-listing-…` | It failed once on busy cores: a download that queued was refused after its 5 s | **A limit was raised:** they may queue for 2 minutes there. The listing still may not wait. |
| `scale/C-cuts-of-many-forks-…`, which is open | Its writes take 471 MiB, and at 550 it could not run | That now counts as the fault. |
| Eleven more cases | A sleep, or a short wait, stood for a step of the set-up | They wait for that step. |

One race is left. If a turn stalls for over 0.7 s, a checkpoint dumps a real database and leaves its sessions where they are.
That is right, and `TestASessionMovesOnlyIfItsStateIsExact` and `TestACheckpointCopiesNothing` would fail for it.

## A third reading

An independent reader (a model), which wrote none of these changes, read each change to an existing test, case, judge or bound from `8890cf53` to `7208cde9`, and the manual's changes.
Verdicts come from reading, except where a run is mentioned. It found none that hides a wrong result. No case is gone, and none that passed has been marked open.

### Looser

| Check | Change, and why | Verdict |
|---|---|---|
| `merges/A-a-merge-and-an-sqlite-transaction-whose-locks-are-hidden-…` | A new connection's write is repeated for up to 2 minutes, since the mount hears of a killed server's close late | **Looser, and the system was not changed.** That write had to succeed at its first try, bar waiting for a lock. Now any error passes for a while. The rows are checked as before. The old text passed seven runs of seven on busy cores. |
| `TestRandomRequestsCrashNothingAndKeepTheTreeWhole` | Goes on to 16 seeds until over 200 commits have succeeded. A new field took the first 8 from 212 to 191. | **The workload changed after a failure.** Every old seed still runs with every check, but the floor would now pass a door that accepts half as many. |
| `test/counts` | Statements had a bound of 800. Notes of progress now have 220, and the rest 750. | **A bound was raised**, to 970 in all, and from 80 to 130 a second when idle. That is [a fix's cost](witnessing-every-write.md#cost). |
| `core/A-three-nodes-put-back-…` | A write waits 60 s for the tree, and not 1.5 s. Two nodes must say why they stop, and none may serve. | **A limit was raised**, which keeps it from the loss that [is left](witnessing-every-write.md#left) when both witnesses are slow. The rest is stricter. |
| `scale/D-a-long-listing-…` | Downloads may queue for 2 minutes, and not 5 s | **A limit was raised after a failure.** The listing's refusal at once is still caught. A download's at the usual limit is not. |
| `TestAForkSharesACutOnly…` | Has a cluster of its own, since it failed after other tests | The workload is lighter, and the checks are the same. Sharing [is meant to stop](cut.md#sharing-a-cut) past 48 written tables. |
| `TestLastingLeasesLeaveAPart…` | One branch gets 46 connections, and not 34 | Looser, with the rule, which was new in this range and refused 40 sessions that had worked. |
| Three upgrades from a crashed `036ca80f`, and `scale/C-a-move-holds-…` | As under [Steadiness](#steadiness) | Looser in time, and as strict about rows. The drain may now take up to 50 s after a quick write, where it had 10. |

### As strict, or stricter

| Check | Verdict |
|---|---|
| `wait_for`, and the other waits in set-ups, some of them longer | As strict. None repeats a result that is judged, bar the first row above. |
| `files/A-a-store-to-a-mapping-…`, `core/C-groups-never-settle-…` | As strict. Only a set-up that missed its moment is repeated. |
| `TestANodeThatWakesAfterAFailover…` | As strict: an insert may succeed only if it had not committed before the pause, and must then be served. Such a run does not try the fault. |
| `core/A-commit-prepared-…` | As strict: it takes either wording of the refusal, after at least the same 20 s. |
| `core/standbys.sh` | Stricter: it cuts the standby off just after a cut, so that a refusal for lacking that cut seldom passes a case. |
| `operating/A-removing-a-host-discards-…`, `main/D-on-a-row-host-a-read-…` | As strict, and surer to reach their races. |
| `TestAHostsOIDsAreNotTakenForMains` | As strict. It turns off the new numbering, without which its collision can no longer be made. |
| Waits for a lock in four packages | As strict: they pass over waits that end by themselves. |
| `scale/C-a-checkout-downloads-every-hole-…`, two tests of `gitrepo`, `TestSilenceDoesNotUndoAnObjection`, `rights/A-a-statement-of-rights-…` | Stricter: more is asserted. |
| `rebuilt` and `programs` of `test/combine`, `TestAnIndexOfAFunctionLands…`, `test/layout` | The second reading's verdicts hold. |
| `test/bugs/run` | The same verdicts and limit. It ends what a case leaves only after taking its status. |
| The other Go tests | New rows and tests, new signatures, and moved helpers |

### Marks

24 marks were removed, each in a commit that changes the product. They were not all run again.

- 18 of those cases are unchanged, and one has only another comment.
- Three gained a wait in their set-up: the two on rescans, and `scale/C-open-transactions-…`. In `scale/C-cuts-of-many-forks-…` one failure is now counted as another. None of that could make them pass.
- `core/A-three-nodes-put-back-…` was rewritten. **Its old text passed too**, in one run with the usual waits, so the fix earned it.

Four fixes pass their cases and leave part of the bug. An index of a PL/pgSQL function has a new open case. These have only a line in `test/bugs/no-case.md`: three nodes with both witnesses silent, a sequence with `CYCLE` near its end, and types on a host from an earlier release.

### The manual

| Promise | Change | Verdict |
|---|---|---|
| P235, P240: a merge undoes no uncommitted change of mode, and errs towards a conflict where git converts a file | A mode under `core.fileMode=false`, and line ends that git converts, are no longer guarded | **Narrower.** It follows `git status`, and ends a false conflict. |
| P239: built files and directories land | A winner's removals in a built directory no longer land, bar object files and replaced packages | **Narrower.** It loses less, and leaves stale output on main. |
| P265: an index lands if its functions only compute | Simple SQL formulas land again on a superuser's table | Wider than before this range, and **still narrower than promised**. |
| P201: overload never refuses reads | The file door hangs up on a client that leaves replies unread, once they fill an eighth of the memory | **A new exception**, for the sake of P54. |
| P112: nodes that are put back serve nothing | Each write is witnessed | Stronger. A start can now wait for the tree, and the manual says so. |

No other listed promise is reworded. These are new refusals or errors in work that was accepted: casts to and from text whose functions an ordinary role owns, R212 to R214, a move over 2,000 forks deep,
a row that a host cannot hold, records past 30 MiB in a local mount, `EXDEV` for fewer entries with long paths, and `currval` on main after another client's function.

## Changed since, with no second reader

The last part of `rights/A-a-statement-of-rights-lands-out-of-its-turn` wanted a conflict for a winner's table whose task's default *grant* was left out. An older case wants that table to land, without the grant, and failed.
The older is kept: only a left-out *revoke* asks, since only then does the object land with more rights than it had. The newer case now uses a revoke.
