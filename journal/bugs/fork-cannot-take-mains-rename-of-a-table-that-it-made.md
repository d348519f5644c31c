# A fork could not take main's rename of a table that it had made

**Showed.** The refresh said that the source had changed its own copy of the table's sequence, and no side could be chosen.

**Found by.** The tester of clients and migrations.

**Cause.** A sequence's definition names its owner, and a change to one copy of a sequence could not be put on another.

**Fix.** The target takes the definition, and goes on drawing from the copy that it has (`keepStorage`). If the shape changes, it gets a position of that shape.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.
