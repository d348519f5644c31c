# A merge of swapped index names forgets CLUSTER ON

**How it shows.** A fork swaps the names of two indexes. Main gets both, but its table is no longer marked for `CLUSTER` on either.

**Cause.** By reading: indexes are matched by name, so both seem redefined and are made again.

**Not fixed.** Nothing was tried. Mark it again on main.

**Test.** `test/bugs/migrations/D-merge-of-swapped-index-names-forgets-cluster-on`, which fails.
