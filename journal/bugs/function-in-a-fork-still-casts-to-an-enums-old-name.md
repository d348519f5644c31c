# A function in a fork still casts to an enum's old name

**Showed.** A fork renamed the enum `mood`. A function that casts to `public.mood` still answered there. After the same rename on main it fails, so a fork's tests pass code that its merge breaks.

**Found by.** Whoever fixed refreshes, by reading. A tester then confirmed it.

**Cause.** Tine's own SQL calls the type by its real name, with its schema. Only in a client's statement was that [told from the user's](fork-still-casts-to-an-enums-old-name.md).

**Fix.** In a function, a `DO` block or an `EXECUTE`, the old name is refused if the user's text has it, outside comments and strings (`writesName`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** It held for renames and replacements inside `DO`, standard SQL bodies, an arm that is not taken, a table that takes the old name, and a rename back. Its test passes on PostgreSQL 15.
