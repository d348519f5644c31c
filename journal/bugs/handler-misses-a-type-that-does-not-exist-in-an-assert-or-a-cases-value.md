# A handler misses a type that does not exist in ASSERT or a CASE's value (open)

**Showed.** In a fork's function, `WHEN undefined_object` misses a cast to such a type in `ASSERT` and in a value of `CASE x WHEN`. It does so too in an SQL function before PostgreSQL 18, which has a case of its own.

**Found by.** Whoever fixed [the other places](handler-misses-a-type-that-does-not-exist-in-a-declaration-or-a-loop.md), by reading.

**Cause.** No test of the type is put before these, so the handler sees `3F000`.

**Not fixed.** Catching `3F000` round each block was rejected, since a name that the user wrote can raise it too. Test with `to_regtype`.

**Test.** `test/bugs/guards/D-handler-misses-a-type-that-does-not-exist-in-an-assert-or-a-cases-value`, marked as open.

**Open case.** `test/bugs/guards/D-handler-misses-a-type-that-does-not-exist-in-an-sql-function-on-postgresql-15`.
