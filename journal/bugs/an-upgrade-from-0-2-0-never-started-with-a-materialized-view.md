# An upgrade from 0.2.0 never started if main had a materialized view

**Showed.** The node exited at each start, with `function tine.has_row_security(bigint) does not exist`. So it did from 0.1.0.

**Found by.** An independent test of upgrades and exports (a model's).

**Cause.** The statement that gives such views their side tables stood among the definitions, before a function that it reaches. A dozen others ran over the database's contents in the same way, on a mix of old and new functions.

**Fix.** All of them are in `sql/mend`, which runs after the last definition.

**Test.** `operating/A-an-upgrade-from-0-2-0-never-starts-if-main-has-a-materialized-view`, and `A-every-sort-of-object-is-upgraded-from-*` for each release. `TestInstallScriptsOnlyDefine` keeps new statements out of the definitions.

**Cost.** None.
