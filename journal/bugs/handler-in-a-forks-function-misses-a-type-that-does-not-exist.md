# A handler in a fork's function misses a type that does not exist

**Showed.** `PERFORM NULL::absent` under `EXCEPTION WHEN undefined_object` failed the call in a fork, also through `EXECUTE`. Before, the handler ran. `to_regtype` and `'absent'::regtype` work.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The fix for types that main makes later](body-translated-earlier-names-a-type-that-main-made-later.md) writes `pg_temp.absent`. In a session with no temporary schema that raises `3F000`. The door turns it into `42704`, but a handler sees it first.

**Fix.** None tried. The name could be put in a schema that exists and stays empty, but must still find a temporary type that is made later.

**Test.** `test/bugs/guards/D-handler-in-a-forks-function-misses-a-type-that-does-not-exist`, expected to fail.
