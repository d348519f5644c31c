# An export that uses a user's operator class does not load

**Showed.** An index used an operator class that belongs to no extension. The export exited 0, and psql stopped at that index. A base type was reported to do the same.

**Found by.** The tester of the operator's tools.

**Cause.** The script makes no operator classes or base types.

**Fix.** None: this is open. The script now names them in `-- Left out` lines. To make them, it would need their families, members and functions in the right order, which was not tried. A refusal would leave such a database with no export at all.

**Test.** The script of this name in `test/bugs/operating`. It is marked as open.

**Cost.** The class has to be made by hand, before the index.
