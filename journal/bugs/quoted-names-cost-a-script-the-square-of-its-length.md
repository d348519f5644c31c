# Quoted names cost a script the square of its length

**Showed.** One `ALTER TABLE` and 4,000 inserts with quoted names, sent as one text, took 8 s.

**Found by.** An independent test (a model's).

**Cause.** `tine.split` took a slice of its array for each quoted name, and a slice copies the whole array.

**Fix.** It takes no slices.

**Test.** `test/bugs/*/C-a-script-with-quoted-names-costs-main-the-square-of-its-length`.

**Cost.** None.
