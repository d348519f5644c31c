# A fork's second rewrite of a table conflicted unless reclaim had run

**Showed.** A fork rewrote a table and landed, twice. The second merge said that main had written to it.

**Found by.** The comparison in `test/cells` of reclaim stopped and run to its end.

**Cause.** A rewritten table has none of main's past. So wherever main still remembered a row's last write, the landed row was stored as main's own choice.

**Fix.** Rows that land whole in main keep the source's origin.

**Test.** `TestHistories/rounds/6`.

**Cost.** None.
