# A table with an `isn` key could not be written in a fork

**Showed as:** `42883`, "could not identify an extended hash function".

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** locks hash a row's key, and the types that cannot be hashed were listed by name.

**Fix:** the list is turned round for types with an equality of their own: only `citext` and `hstore` are hashed. Leaving a column out only makes a lock wider.

**Test:** the script of this name in `test/bugs/sql`.

**Cost:** a branch's concurrent writers to a table whose whole key has another extension's type take turns.
