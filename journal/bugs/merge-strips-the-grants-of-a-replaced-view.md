# A merge stripped the grants of a replaced view

**How it showed.** After an expand-and-contract migration, the view and those on it had no grants.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The view is replaced in place, and those on it are not touched.

**Test.** `test/bugs/migrations/A-merge-strips-the-grants-of-a-replaced-view`.

**Cost.** None.
