# A diff listed main's work as a fork's own

**How it showed.** A rollout took its rebased parent, and its diff then had an engineer's rows, files and objects.

**Found by.** A model that used Tine as a user would.

**Cause.** The diff compared with the parent from before its move.

**Fix.** It compares with the last cut taken of any branch of that name. [A name that has moved is still the ancestor](../moved-ancestors.md).

**Test.** `test/bugs/merges/B-a-diff-lists-mains-work-as-a-forks-own-once-it-takes-its-rebased-parent`, `test/bugs/merges/B-an-ancestor-is-lost-after-several-moves`

**Cost.** A token must reach the parent for such a diff.
