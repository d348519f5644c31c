# A fork accepted a row that a broken check fails on main

**How it showed.** Its merge then failed with 42804.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Forks parse the check's text anew, which mends it.

**Fix.** A description compares each row that a stored check builds with its type, and refuses the table if they differ (`TestOnlyABrokenCheckOfARowTypeIsRefused`).

**Test.** `test/bugs/main/B-fork-accepts-a-row-that-a-broken-check-fails-on-main`

**Cost.** Forks cannot read such a table either. A field that is a boolean operation, a subquery or another node with no type of its own is not compared.
