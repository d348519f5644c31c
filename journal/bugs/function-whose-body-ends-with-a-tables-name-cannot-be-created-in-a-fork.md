# A name that touched a dollar quote was not seen

**Showed as:** `CREATE FUNCTION … AS $$SELECT count(*) FROM item$$` failed in a fork, since the trial was not given the table.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** `wordsOf` read `spend$function$` as one word.

**Fix:** it also splits at dollar signs, and so does `mentions`. Code that can name what it does not spell out (`EXECUTE`, Unicode escapes, functions that run text) is taken to name everything.

**Test:** `test/bugs/assorted/D-function-whose-body-ends-with-a-tables-name-cannot-be-created-in-a-fork` and `TestNothingHidesAName`.

**Cost:** none.
