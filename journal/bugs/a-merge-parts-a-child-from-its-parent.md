# A merge parted a child from its parent

**Showed.** Theirs kept a parent that the fork had deleted, and the cascade still deleted its children. After a swap of two parents' keys, the other side's new child belonged to the wrong one. So did a cascade that landed while the swap was excluded.

**Found by.** An independent test of what a landing does to main (a model's).

**Cause.** A foreign key was checked only for a parent's existence.

**Fix.** Each is a further conflict (`land/references.go`).

**Test.** `TestAMergeAsksBeforeItPartsAChildFromItsParent`, and `B-excluding-a-parent-table-lands-the-cascade-of-its-changed-keys`.

**Cost.** One more query for each foreign key whose children a merge writes, with three look-ups for each new reference. Only references to a primary key are checked for another parent.
