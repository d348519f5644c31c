# A handler misses a type that does not exist in a declaration or a loop

**Showed.** In a fork's function, `WHEN undefined_object` missed a cast to such a type in a variable's first value, `ELSIF`, `CASE`, `WHILE`, `FOR`, a cursor and a function in SQL. It caught them in a `DO` block, but for the last, and caught a temporary table's column.

**Found by.** The author of [the fix for other statements](handler-in-a-forks-function-misses-a-type-that-does-not-exist.md), by reading. Its tester wrote the case.

**Cause.** It is what remains of a regression from [the fix for types that main makes later](body-translated-earlier-names-a-type-that-main-made-later.md). No test is put before these places, so the handler sees `3F000`.

**Fix.** None tried. Test with `to_regtype`.

**Test.** `test/bugs/guards/D-handler-misses-a-type-that-does-not-exist-in-a-declaration-or-a-loop`, expected to fail.
