# A temporary view over another passes over a later temporary table (open)

**Showed.** A temporary view read another, whose function counted a table. A temporary table then hid that table. Main counted the temporary one, and a fork the hidden one.

**Found by.** The tester of [the fix for a single view](a-temporary-views-function-passes-over-a-later-temporary-table.md).

**Cause.** By reading: `runBy` in `rewrite/temporary_use.go` follows only views in the catalog, and `checkTempLookups` looks only at the views that the statement names.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
