# Excluded rows came with main's rewrite of their table

**Showed.** A branch left a table out of a fork's work, which then landed on main. Once the table had been widened or given a key, the branch's merge of main brought those rows.

**Found by.** An independent reading of the fixes (a model's).

**Cause.** Main's table is then copied whole, and only a branch's own copy was checked for rows that had been left out.

**Fix.** Main's is a conflict too, if the target has left that table out of work which it otherwise has.

**Test.** `B-excluded-rows-without-a-key-come-by-way-of-main-once-their-table-is-widened-or-keyed`, `TestRowsThatWereExcludedDoNotComeWithMainsRewrite`.

**Cost.** None.

**Not covered.** Work that was given back, in a table without a key. Its receipt does not say which tables it wrote, so every rewrite would conflict. `B-rows-that-were-given-back-come-with-mains-rewrite-of-their-table` is open.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
