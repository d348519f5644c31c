# A constant call that is already in an index runs as a superuser

**Showed.** `REASSIGN OWNED` gave an ordinary role an index on `id + f(1)` and its function. In a `TRUNCATE` the function reported `postgres` as its user. So it did in an index that the role had made under 0.4.0, after the upgrade.

**Found by.** Whoever fixed the guards, by reading. A tester then confirmed it.

**Cause.** [The guard on constant calls](a-constant-call-in-an-index-runs-as-a-superuser.md) judges DDL, and `REASSIGN OWNED` fires no event trigger. An index that exists is only named in the log when a node starts.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/main/A-a-constant-call-that-is-already-in-an-index-runs-as-a-superuser`, marked as open. The upgrade was run once, and has no case. An index made before `attach` was not tried.
