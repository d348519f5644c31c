# A declined change hid its reclaimed ancestor's

**Showed.** A winner landed with `--since` a later snapshot of itself, and was reclaimed together with its ancestor. The merge of a branch that had taken the winner skipped the ancestor's row and object. So did that of a branch which had taken only the ancestor.

**Found by.** Whoever fixed [its relative](a-reclaimed-winners-left-out-change-hides-its-ancestors.md), by reading. Whoever fixed this made the case.

**Cause.** With the winner gone, a merge had only the ids of its ancestors, and passed over one that it could not read.

**Fix.** The gap of what a snapshot declines names the ancestors' cuts that the target lacks. A merge that brings one of them, and cannot read it, is a conflict, as it is after an exclusion.

**Not built.** A conflict for any unreadable ancestor by its id. It would also meet a target that already had all that the winner was built on.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** That conflict is over the whole merge, even if the two wrote different keys. Theirs lands the rest.
