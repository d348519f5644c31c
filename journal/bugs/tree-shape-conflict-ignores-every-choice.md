# No choice settled a tree_shape conflict

- **Seen.** Ours and theirs both returned the same conflict.
- **Cause.** These conflicts were found after the choices had been read.
- **Fix.** Before landing, theirs takes the change out with what rests on it. Ours removes the target's entries, or makes the directories again. The conflict's id covers those entries.
- **Test.** `test/bugs/merges/D-tree-shape-conflict-ignores-every-choice` and `D-tree-shape-choices-land-the-side-that-they-name`
- **Cost.** None.

**Tried afterwards.** Both choices over seven conflicts with hard links, and with a directory that became a file. Ours deleted a name outside the directory: see tree-shape-choices-over-hard-links.md.

**Found by.** The search of 0.4.0 that made the list of known bugs.
