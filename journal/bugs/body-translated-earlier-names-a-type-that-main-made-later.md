# A body that was translated earlier named a type that main made later

**Showed.** A fork's function listed the labels of an enum that main made after the function's first call.

**Found by.** An earlier round of testing, which left its case open.

**Cause.** A name that nobody has passed into the function's copy as it was, and PostgreSQL resolved it when the copy ran. So too in a `DO` block's or an `EXECUTE`'s kept translation.

**Fix.** In a copy or an `EXECUTE`, such a name now means a temporary type, as an unknown table's does, or is an error if it has a schema. A block that has one is translated again for each run.

**Test.** The script of this name in `test/bugs/guards`, and `TestAKeptTranslationNeverNamesMainsLaterType`.

**Cost.** In a session with no temporary objects, a function's own handler sees that error as `3F000` in some places, such as a declaration. The client sees `42704`.

**What failed.** The first version broke `WHEN SQLSTATE '22012'` in functions, since a handler's condition is read as an expression and that as a cast. `TestScripts/rewrites` showed it.

**Tried afterwards.** Some thirty functions and blocks were compared with the build before. Two regressions showed: [serial columns](function-cannot-make-a-temporary-table-with-a-serial-column.md) and [a handler for a missing type](handler-in-a-forks-function-misses-a-type-that-does-not-exist.md), both since mended.
