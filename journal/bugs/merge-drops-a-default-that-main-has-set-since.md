# A merge dropped a default that main had set since

**How it showed.** A fork dropped an unused sequence and function, and main made them defaults. The merge removed both defaults.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold. It noticed only a piece that was gone whole.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The defaults depend on them, so this is a conflict.

**Test.** `test/bugs/merges/A-merge-drops-a-default-that-main-has-set-since`.

**Cost.** None.
