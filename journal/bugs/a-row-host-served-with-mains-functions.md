# A row host served with main's functions

**Found by** an independent test (a model's), in four cases.

**How it showed.** Two forks on a row host drew the same key as main: for good after `pg_upgrade`, and during Tine's own upgrade. If the steward died in that upgrade, the host stayed at the old format while `cluster wait` returned.
After `pg_upgrade`, a fork from before a widening also took values that were too long.

**Cause.** A host gets main's functions, and then replaces some, such as `tine.draw`. Those were two transactions, each with its own idea of when it was due. `pg_upgrade` made the first run again, and not the second.
Only the steward ran either, and other nodes opened the host as it was. And only main's server retired the generated views that `pg_upgrade` had remade.

**Fix.** The host's functions are defined in any transaction that defines main's. A node opens a host only once its format and both sets of functions are this release's, and brings them up to date itself if they are not.
That step also retires the views after `pg_upgrade`. The upgrade to format 9 mends a host that has been left with main's functions; keys that it has drawn twice meanwhile conflict at a merge.

**Cost.** Two queries as a node first connects to a host.

**Left.** A host's views are retired when a node starts. If every node runs on through its `pg_upgrade`, that waits for the next start.

**Tests.** In `operating`: the two `B-after-pg-upgrade-…` cases about row hosts, `B-forks-draw-the-same-keys-as-main-while-their-row-host-is-being-upgraded` and `D-a-row-host-is-never-upgraded-if-its-steward-dies-during-the-upgrade`.
