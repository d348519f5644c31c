# An UPDATE by key could not break a deferrable unique constraint for a moment

**How it showed.** Swapping two places in a list failed with `column "tine_level" does not exist`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The check that is put off names a variable that only the general write function had.

**Fix.** The trigger of an update in place declares it.

**Test.** `test/bugs/sql/D-update-by-key-cannot-use-a-deferrable-unique-constraint`

**Cost.** Nothing.
