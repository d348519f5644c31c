# --since was refused once either branch had moved

**How it showed.** `prepared` was said not to be in the history of its own fork.

**Found by.** A model that used Tine as a user would.

**Cause.** The base was sought by the branch that has the name now, and only in the source's lineage.

**Fix.** [A name that has moved is still the ancestor](../moved-ancestors.md).

**Test.** `test/bugs/merges/D-since-a-parent-is-refused-once-that-parent-is-rebased`, `test/bugs/merges/B-an-ancestor-is-lost-after-several-moves`

**Cost.** See that entry.
