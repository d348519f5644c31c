# A refresh that brought a table failed when main had replaced its enum

**Showed.** After a fork, main made a table with an enum and a unique column, and replaced the enum under its own name, as Prisma does to drop a label. The fork could not take main: "cannot cast type public.mood to tine_was_3_17240.old".
Without the unique column it could, but a column of that enum that it then added had the old labels.

**Found by.** The tester of clients and migrations.

**Cause.** A catalog notes where each type that it does not describe has moved. The note about the old enum stayed once the merge had brought the new one, and `Catalog.Respell` followed it. The first guess, that main's catalog had the wrong era, was wrong.

**Fix.** A type that the catalog describes comes before such a note.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** None.
