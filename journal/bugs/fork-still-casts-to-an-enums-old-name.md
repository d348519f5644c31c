# A fork still cast to an enum's old name

**Showed.** After a fork had renamed one of main's enums, a cast to the old name answered.

**Found by.** The tester of clients and migrations.

**Cause.** The real type keeps that name, and the binder knows it by both, since Tine's own SQL uses the real one.

**Fix.** The old name is refused when it has no schema, and with one when it is in a client's own text (`isFormerName`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None. The body of a function [could still](function-in-a-fork-still-casts-to-an-enums-old-name.md) use the old name with its schema.

**Tried afterwards.** It held for swapping an enum for a new one of the same name in one transaction, and for a rename under defaults, checks, a partial index, a view and a function. Adding a column of the renamed type met [an older bug](fork-that-renames-an-enum-and-adds-a-column-of-it-cannot-land.md).
