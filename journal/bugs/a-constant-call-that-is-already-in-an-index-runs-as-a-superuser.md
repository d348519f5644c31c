# A constant call that is already in an index runs as a superuser

**Showed.** `REASSIGN OWNED` gave an ordinary role an index on `id + f(1)` and its function. In a `TRUNCATE` the function reported `postgres` as its user. So it did in an index that the role had made under 0.4.0, after the upgrade.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The guard on constant calls](a-constant-call-in-an-index-runs-as-a-superuser.md) judges DDL, and `REASSIGN OWNED` fires no event trigger. An index that exists is only named in the log when a node starts.

**Fix.** The state can no longer arise. Only the superuser that `initdb` made is trusted with a function in SQL or a procedural language, since PostgreSQL refuses to reassign what that one owns. And an upgrade stops, with the database unchanged, until such expressions are mended.

**What failed.** Making such an index harmless where it stands. Marked invalid, it is left out of dumps. Folded in the catalog, it is no longer what the user wrote. Running `TRUNCATE`'s copy as the owner would have passed the case, and left forks' writes and merges as they were.

**Test.** `test/bugs/main/A-a-constant-call-that-is-already-in-an-index-runs-as-a-superuser`, which now accepts the refusal of its index. `TestASuperusersFunctionHidesNoOrdinaryRolesFromMain` and `TestAnUpgradeWaitsUntilThePlannerWouldRunNothingAsTine`.

**Cost.** Other superusers' functions have an ordinary role's limits. An upgrade may need a statement first.

**Left.** An extension that another superuser installed is trusted. If it is reassigned, its functions stay as they are, since main refuses a change to one that a constant call reaches.

**Tried afterwards.** With an index, a domain and a row host from 0.4.0, the upgrade stopped and named both. 0.4.0 then started, forked and merged, and a dump of Tine's schemas was unchanged. After either remedy the upgrade went through and an old fork merged, but once the domain's check was rewritten that fork could not use the domain.
A host whose user is not `initdb`'s upgraded too. Giving a `SECURITY DEFINER` function to `postgres` lets its callers run it as a superuser, so the docs now warn of that. The changed case still fails on the build before. It now passes by the refusal, so only the Go test covers an index that exists.
