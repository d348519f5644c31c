# Two quote characters hid a call from `Pure`

**Showed as:** a domain's check called `query_to_xml` between the literals `'"'` and `'"('`, and ran as the superuser when a column of its arrays was added.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** calls and names were found by regular expressions that took those literals for one quoted name. Operators and casts were not looked at.

**Fix:** `Pure` uses PostgreSQL's lexer, and judges the functions behind operators and casts. A new domain is also checked against `pg_depend`. `mentions` and `wordsOf` read each name from where it stands, so nothing earlier can hide it. A column whose literal could run a domain's checks is no longer added to a side table by Tine.

**Test:** the script of this name in `test/bugs/guards`, and `TestNothingHidesAName`.

**Cost:** a domain that uses one of the user's own operators or casts is refused in a branch, as one that calls their functions was.

**Tried afterwards.** Domains over enums, `citext` and other domains, and composites, were made on a row host and merged. A user's cast still ran as the superuser in a merge: see `a-merge-runs-a-casts-function-as-the-superuser.md`.
