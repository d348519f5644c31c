# A join from a base that the target had left out let a merge back undo it

**Showed.** A fork's edit was left out of a merge. The fork edited another column or line, `--combine` joined that with main's edit, and a refresh then undid the first edit in the fork.
A mere `touch` did the same with no `--combine`. So did a reverted refresh, in the other direction, where main lost its edit.

**Found by.** The tester of the promises, from a breach in a run with no faults.

**Cause.** A base counted as shared if the source had seen it and the target had *received* it. The target had declined it, so the join brought only the second edit, and the target then counted as having seen a version that held both.

**Fix.** Both sides must have seen the base, by one test that is given each side's gaps in turn (`seenBy`, and `BothSides` for rows). Otherwise it is a conflict.

**Test.** In `test/bugs/merges`: `A-combine-after-an-exclusion-lets-a-refresh-undo-what-was-left-out`, `A-touching-a-left-out-file-lets-a-refresh-undo-its-edit` and `A-combining-after-a-reverted-refresh-undoes-mains-edit`.

**Cost.** Such keys need a choice. At first so did [the other rows of a table](combine-refuses-a-winners-second-landing-after-since.md) in which `--since` had joined one.

**Tried afterwards.** The script fails on the build from before the fix. 71 random webs on row hosts, with exclusions, `--since`, choices and reverts, half of them with `--combine`, lost no value. The fix as first made refused too much: once a merge with `--since` and `--combine` had joined one row in part, `--combine` joined no row of that table that the merge had landed.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
