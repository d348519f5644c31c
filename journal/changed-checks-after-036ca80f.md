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
