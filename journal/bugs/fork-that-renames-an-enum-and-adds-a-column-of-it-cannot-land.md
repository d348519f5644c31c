# A fork that renames an enum and adds a column of it cannot land

**Showed.** A fork renamed one of main's enums, added a column of it and wrote a row. The merge was refused with the conflict `type "public.mood" does not exist`. It lands without the row, or with a column of another type.

**Found by.** Whoever tried to break the fix to [an enum's old name](fork-still-casts-to-an-enums-old-name.md). It is older than that fix.

**Cause.** A fork keeps an added column as text, and reading it casts to the type's real name. The merge renames the type before it reads the rows. Moving the type to another schema did the same.

**Fix.** Such tables are spelled with the new names before their rows land (`followRenames`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.

**Tried afterwards.** It held for two enums that swap names, a new table of the renamed one, and a second landing. Its test passes on PostgreSQL 15. After a swap the fork cannot insert into a table that has them, as before.
