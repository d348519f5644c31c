# A table keyed by a domain over an enum could not be written

**How it showed.** Every write on main failed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The recorder compared the key uncast, and guessed `>=` from the spelling of `=`.

**Fix.** It casts to the stored type, and takes the operators from the key's class.

**Test.** `test/bugs/main/D-table-keyed-by-a-domain-over-an-enum-cannot-be-written-on-main`

**Cost.** Nothing.
