# A first page read a later `CURRENT_TIMESTAMP`

**How it showed.** A query gave no row with `LIMIT 1`, and one without.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The first-page form copies its condition untranslated, and let keywords through.

**Fix.** A condition with a keyword has no such form.

**Test.** `test/bugs/sql/B-first-page-reads-a-later-current-timestamp`

**Cost.** Those queries take the general form.
