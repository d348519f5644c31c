# `pg_typeof` of a polymorphic result gave a domain's base type

**How it showed.** It said `text` where main said `email`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A domain's column is stored in its base type, and only a few built-in functions were known to pass a type on.

**Fix.** It is refused for the array functions, for any function of the user's with a polymorphic result, and for a call that gives such a column to a polymorphic function which can reach `pg_typeof`.

**Test.** `test/bugs/sql/B-pg-typeof-of-a-polymorphic-result-gives-a-domains-base-type`

**Cost.** Those calls fail with `0A000` until the value is cast.
