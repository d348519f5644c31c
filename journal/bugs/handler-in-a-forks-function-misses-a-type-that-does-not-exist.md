# A handler in a fork's function misses a type that does not exist

**Showed.** `PERFORM NULL::absent` under `EXCEPTION WHEN undefined_object` failed the call in a fork, also through `EXECUTE`. Before, the handler ran. `to_regtype` and `'absent'::regtype` work.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The fix for types that main makes later](body-translated-earlier-names-a-type-that-main-made-later.md) writes `pg_temp.absent`. In a session with no temporary schema that raises `3F000`. The door turns it into `42704`, but a handler sees it first.

**Fix.** A statement with such a cast is preceded by a test that raises `42704` if the session has no temporary schema, where it could only have failed. That covers SQL statements, `PERFORM`, `EXECUTE` of one statement, assignments, `IF`, `RETURN` and `RAISE`. A schema that stays empty was rejected, since it would not find a temporary type that is made later.

**Test.** `test/bugs/guards/D-handler-in-a-forks-function-misses-a-type-that-does-not-exist`.

**Cost.** Elsewhere a handler still saw `3F000`: in a declaration, a column's definition, `ELSIF`, `CASE`, a loop's head or a cursor, and in a function in SQL. The client sees `42704`.

**Tried afterwards.** Blocks that make a type and then use it, or name a missing one in an arm that is not taken, gave main's answers. What remained was [fixed later](handler-misses-a-type-that-does-not-exist-in-a-declaration-or-a-loop.md).
