# A name that touched a dollar quote was not seen

**Showed as:** a merge skipped a constraint trigger that read a table through a one-line function, and main broke its limit.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** `wordsOf` read `spend$function$` as one word.

**Fix:** it also splits at dollar signs, and so does `mentions`. Code that can name what it does not spell out (`EXECUTE`, Unicode escapes, functions that run text) is taken to name everything.

**Test:** `test/bugs/assorted/B-merge-skips-a-constraint-trigger-that-reads-through-a-one-line-function` and `TestNothingHidesAName`.

**Cost:** none.
