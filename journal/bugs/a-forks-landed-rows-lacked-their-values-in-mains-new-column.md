# A fork's landed rows lacked their values in main's new column

**Showed.** A fork rewrote a table and landed. Main added a column and dropped its default, and the fork took main. Its rows had nulls there, or all had one row's value.

**Found by.** The model of cells, with seed 5080 of `rounds`.

**Cause.** A new column's resting value is found from the rows that are not offered, before any is judged. Main offered the fork's own rows, which the fork had, so they did not land.

**Fix.** Once rows are judged, a merge checks that value against those that change nothing. If it is wrong, the merge begins again and copies the table, as it would had they not been offered.
To write the values to just those rows would need to know which of them the target has moved since.

**Test.** `merges/B-a-forks-landed-rows-lack-their-values-in-mains-new-column`, and that seed.

**Cost.** One query for each new column, if any offered row is idle. As with any copy, it is a conflict if the target has unmerged writes to that table.
