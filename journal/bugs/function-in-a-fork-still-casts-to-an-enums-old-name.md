# A function in a fork still casts to an enum's old name

**Showed.** A fork renamed the enum `mood`. A function that casts to `public.mood` still answered there. After the same rename on main it fails, so a fork's tests pass code that its merge breaks.

**Found by.** Whoever fixed refreshes, by reading. A tester then confirmed it.

**Cause.** Not traced. A statement's casts [are held to the fork's names](fork-still-casts-to-an-enums-old-name.md). The body's qualified name seems to reach main's type.

**Fix.** None was tried. It is open.

**Test.** `test/bugs/migrations/B-function-in-a-fork-still-casts-to-an-enums-old-name`, marked as open. It passes if main does the rename.
