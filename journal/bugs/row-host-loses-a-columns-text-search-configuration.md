# A row host lost a column's text search configuration

**How it showed.** A `regconfig` showed as a number, and searches failed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The host dropped a changed configuration and made it anew, with another OID.

**Fix.** Configurations and dictionaries are amended in place. When any object is made anew, and on upgrade, tables with a `reg*` column are copied again.

**Test.** `test/bugs/main/B-row-host-loses-a-columns-text-search-configuration`

**Cost.** Those copies. A value that a branch wrote before the upgrade stays dangling.
