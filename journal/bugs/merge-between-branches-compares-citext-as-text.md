# A merge between branches compared `citext` as text

**Showed as:** a row with `'a'` and `'A'` landed in a branch whose table had `CHECK (a IS DISTINCT FROM b)`.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause:** a printed `IS DISTINCT FROM` has no place for its operator's schema, and the merge's search path had only `pg_catalog`.

**Fix:** the view through which such a merge evaluates constraints is read with the extensions' schemas on its path, as a scratch database's definitions are.

**Test:** the script of this name in `test/bugs/guards`.

**Cost:** none.
