# An upgrade changed main's root

**Showed.** After an upgrade from 0.5.0, a diff said that main had added its root, and a fork that had changed its own root conflicted. If main had changed only the root's group, its owner became root.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** The upgrade records the real root as a write of main's, and earlier trees, which have no record, were compared as if they had no root. The owner was taken for made up only if the user and the group were both 0.

**Fix.** No record compares as the root that it shows. A diff does not list a root that is just as it was adopted. The user and the group are judged apart. A fork that changed its made-up root still conflicts if the real one has another owner or mode, since landing it would give the real root to root.

**Test.** `test/bugs/operating/B-after-an-upgrade-a-diff-says-that-main-added-its-root`, `test/bugs/operating/B-after-an-upgrade-mains-root-belongs-to-root`.

**Cost.** None.
