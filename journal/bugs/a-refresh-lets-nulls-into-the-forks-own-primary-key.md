# A refresh let nulls into the fork's own primary key

**Showed.** A fork made a `NOT NULL` column its primary key, and main dropped that `NOT NULL`. After a refresh the fork took rows with a null key.

**Found by.** The tester of the core.

**Cause.** The merge took the constraint from one side, and the column from the other.

**Fix.** A primary key's columns stay `NOT NULL`.

**Wrong guess.** The first fix went by the key that identifies rows. A table that a fork gives a primary key has none until it lands.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
