# A key could not be widened beside a kept column

**Showed.** With a live fork, main dropped a column, and then could not lengthen its `varchar` key.

**Found by.** An independent test (a model's).

**Cause.** The live view looks a kept column up by the key, and only the key's own field was freed.

**Fix.** The view's lookups are freed too, until the statement ends.

**Test.** `test/bugs/main/D-main-cannot-widen-a-key-once-it-has-dropped-a-column`.

**Cost.** None.
