# A cursor takes the argument types of an inner namesake

**Showed.** An inner block declared a cursor with the name of an outer one, and a `regclass` argument. In a fork, opening the outer one afterwards with the text `'hello'` failed: relation "hello" does not exist. Before the fix named under Cause, it worked.

**Found by.** A tester of that fix.

**Cause.** [The fix for a later `'now'`](plpgsql-rounds-a-later-now.md) converts a cursor's arguments as assignments. It kept their names by the cursor's name alone, so the last declaration won even after its block had ended.

**Fix.** Cursors are [kept by block](a-cursor-with-an-inner-namesake-takes-a-later-now.md).

**Test.** `test/sql/testdata/scripts/variables.sql` and `test/bugs/sql/D-a-cursor-takes-the-argument-types-of-an-inner-namesake`.

**Cost.** None.

**Tried afterwards.** Labelled blocks and loops, shadowed parameters, `regclass` variables in inner blocks, and cursors with named, `%TYPE` and row arguments gave what PostgreSQL 18 and 15 give. One name for a counter and, in another block, a `regclass` is refused, as before.
