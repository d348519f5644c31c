# A function could not make a temporary table with a serial column

**Showed.** In a fork, `CREATE TEMP TABLE a (id serial)` inside a function failed with `type "serial" does not exist`. No release had this.

**Found by.** A tester of the fix named under Cause, by running the same statements on the builds before and after it.

**Cause.** [The fix for types that main makes later](body-translated-earlier-names-a-type-that-main-made-later.md) puts each name that no catalog has into `pg_temp`. `serial` and its five relatives are in no catalog: PostgreSQL knows them by name, in a column's definition.

**Fix.** Those names are left as written. A cast to one is still refused if main has such a type when the body is translated, but not if main makes it afterwards.

**Test.** `test/bugs/guards/D-function-cannot-make-a-temporary-table-with-a-serial-column`
