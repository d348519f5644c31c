# An index on the whole row stops a row host (open)

**Showed.** Main made an index on `(t.*)`. The host stopped following, with `missing FROM-clause entry for table "fields"`, and a new fork could not be used, for any table.

**Found by.** The tester of the fix that computes indexes in merges. It fails before that fix too.

**Cause.** Not traced. The host reports the error while copying side tables.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/operating`, marked as open.
