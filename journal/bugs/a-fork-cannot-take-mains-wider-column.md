# A fork could not take main's wider column

**Showed.** Once main had widened a `varchar`, a fork that had written to the table could take main only by losing those writes.

**Found by.** An independent test of the manual's promises (a model's).

**Cause.** A column whose stored type differed made its table land whole.

**Fix.** The fork reads it through its narrower one, as after a widening of its own.

**Test.** `D-a-fork-that-wrote-to-a-table-cannot-take-main-once-main-widens-a-varchar`.

**Cost.** None. A wider column of the key, or of a table without one, still lands the table whole.
