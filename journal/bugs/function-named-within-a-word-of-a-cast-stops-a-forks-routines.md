# A function named within a word of a cast's stopped a fork's routines

**Showed.** Main changed `len()`. A cast's function called `length`, and every PL/pgSQL body of an earlier fork then failed with `main has changed function public.len`. No release had this.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The check of casts in routines](a-cast-in-a-routine-a-default-or-a-list-runs-mains-later-function.md) took a function as called wherever its name was part of a body's text.

**Fix.** A name of small letters, digits and underscores must be a whole word. The same now holds for a statement that itself uses the cast.

**Test.** `test/bugs/guards/D-function-named-within-a-word-of-a-cast-stops-a-forks-routines`
