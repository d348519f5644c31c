# A fork that renames an enum and adds a column of it cannot land

**Showed.** A fork renamed one of main's enums, added a column of it and wrote a row. The merge was refused with the conflict `type "public.mood" does not exist`. It lands without the row, or with a column of another type.

**Found by.** Whoever tried to break the fix to [an enum's old name](fork-still-casts-to-an-enums-old-name.md). It is older than that fix.

**Cause.** Not traced. Something in the landing of rows names the new column's type as it was before the merge renamed it.

**Open.** No fix was tried.

**Test.** The script of this name in `test/bugs/migrations`.
