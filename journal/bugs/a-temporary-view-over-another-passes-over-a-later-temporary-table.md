# A temporary view over another passed over a later temporary table

**Showed.** A temporary view read another, whose function counted a table. A temporary table then hid that table. Main counted the temporary one, and a fork the hidden one.

**Found by.** The tester of [the fix for a single view](a-temporary-views-function-passes-over-a-later-temporary-table.md).

**Cause.** By reading: `runBy` in `rewrite/temporary_use.go` follows only views in the catalog, and `checkTempLookups` looks only at the views that the statement names.

**Fix.** The refusal for a single view now covers all that are over it. The session asks `pg_depend` which those are, so replacing, renaming or dropping them needs no record.

**Test.** `test/sql/testdata/scripts/late_paths.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** Such a read is refused until the lowest view is made again, as in `D-a-temporary-view-is-refused-once-a-temporary-table-hides-its-functions-table`. While a view is outdated, a statement that names a temporary relation takes one more round trip.

**Not covered.** A read from a function.

**Tried afterwards.** Two temporary views over a view whose helper has an `EXECUTE` still gave main's answer after an unrelated temporary table was dropped, and under a tenant's path.
