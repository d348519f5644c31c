# A composite type's collation was lost

**How it showed.** A field with a collation that ignores case matched on main. It did not in an export, in a fork that made such a type, or on main after that fork's merge.

**Found by.** The tester of the operator's tools.

**Cause.** A composite type's description gave each field's name and type, and not its collation.

**Fix.** It gives the collation where that is not the type's own. An upgrade describes such types afresh.

**Test.** `test/bugs/operating/B-a-composite-types-collation-is-lost`

**Cost.** A branch from before the upgrade sees such a type as changed when it takes main, and its exports lack the collation until then.

**Tried afterwards.** Six forks from 0.4.0 read and merged after the upgrade, three of them after taking main. New types kept their collations on a row host, in an array and on a `name`. But once such a type had landed from a host, renaming its collation on main stopped that host from following, as it did not before.
