# An export that used a user's operator class did not load

**Showed.** An index used an operator class that belongs to no extension. The export exited 0, and psql stopped at that index.

**Found by.** The tester of the operator's tools.

**Cause.** The script made no operator classes.

**Fix.** Main notes how each class is made, with its family and operators, and the script makes those of the branch's cut. Those of an earlier release's cut, and base types, are still only named in `-- Left out` lines.

**Test.** The script of this name in `test/bugs/operating`, and `D-an-export-lacks-the-classes-and-extensions-of-its-cut`. Classes that share a family [came later](an-export-whose-operator-classes-share-a-family-did-not-load.md).

**Cost.** None.
