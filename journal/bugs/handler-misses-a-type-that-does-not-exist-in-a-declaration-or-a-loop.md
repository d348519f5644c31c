# A handler misses a type that does not exist in a declaration or a loop

**Showed.** In a fork's function, `WHEN undefined_object` missed a cast to such a type in a variable's first value, `ELSIF`, `CASE`, `WHILE`, `FOR`, a cursor and a function in SQL. It caught them in a `DO` block, but for the last, and caught a temporary table's column.

**Found by.** The author of [the fix for other statements](handler-in-a-forks-function-misses-a-type-that-does-not-exist.md), by reading. Its tester wrote the case.

**Cause.** It is what remains of a regression from [the fix for types that main makes later](body-translated-earlier-names-a-type-that-main-made-later.md). No test is put before these places, so the handler sees `3F000`.

**Fix.** The test is now a condition, which can be put where each piece is first evaluated: in a declaration or an arm of its own, before a loop and its label, where a cursor is opened, and before a statement of an SQL function.

Catching `3F000` round each block was rejected. Nothing in a handler tells it from the same error for a name that the user wrote.

**Still possible.** A handler sees `3F000` for a value of `CASE x WHEN`, in `ASSERT`, and before PostgreSQL 18 in an SQL function, which is read whole before it runs. The client sees `42704`.

**Test.** `test/bugs/guards/D-handler-misses-a-type-that-does-not-exist-in-a-declaration-or-a-loop`, and `test/sql/testdata/scripts/variables.sql` for what must still work.

**Cost.** An SQL function that names such a type is not inlined.

**Tried afterwards.** Arms that are not reached, cursors that are not opened, labelled loops and blocks, handlers inside a `CASE`, and types of temporary tables gave what PostgreSQL 18 and 15 give.
