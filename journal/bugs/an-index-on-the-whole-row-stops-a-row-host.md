# An index on the whole row stops a row host

**Showed.** Main made an index on `(t.*)`. The host stopped following, with `missing FROM-clause entry for table "fields"`, and a new fork could not be used, for any table.

**Found by.** The tester of the fix that computes indexes in merges. It fails before that fix too.

**Cause.** A host gets each of main's indexes spelled against `tine.fields`, whose columns are named as the copy's are. The whole row came out as `fields.*`, which names nothing on the host.

**Fix.** `follow/sql/main/layouts.sql` leaves out an index whose keys or condition take the whole row. The copy's row is not the user's, so no query could use it.

**Test.** The script of this name in `test/bugs/operating`.

**Tried afterwards.** A host went on following with the whole row in a key, in a function's argument, in a condition and in a unique index.
