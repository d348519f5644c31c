# Schema merges panicked in a database that had once been upgraded

**Showed.** A database had been through `pg_upgrade` before Tine was attached. Every merge of a schema change panicked, or gave main a copy of a function under a table's name.

**Found by.** The tester of the operator's tools.

**Cause.** `pg_upgrade` keeps the OIDs of relations and types, and numbers functions afresh. Tine took an OID for an object's identity among all kinds.

**Fix.** A function's first description gets a new number if a relation or type has its OID. Installing this release describes such a function anew, if an earlier one had.

**Test.** The script of this name in `test/bugs/operating`, and `A-a-merge-makes-stray-functions-in-a-database-that-was-once-upgraded`. Forks from before the fix were tried only by hand.

**What failed.** At first such a fork could not land once it had taken main. Its stored changes named what was dropped by number alone, so it kept the function twice.

**Cost.** To a fork from before, main seems to have dropped that function and made it again. So the fork's own change to it is a conflict. Stray functions that a merge has made stay.

**Tried afterwards.** Fifty functions, some with a relation's or type's OID, were replaced, renamed, merged, refreshed and reverted, and gave the right answers. The drop of such a relation was a false conflict, which [is mended](a-forks-functions-vanish-from-its-catalogs-in-a-database-that-was-once-upgraded.md). Row hosts and forks from before the fix were not tried.
