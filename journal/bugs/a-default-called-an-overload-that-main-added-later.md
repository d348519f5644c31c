# A default called an overload that main added later

**Showed.** A default called `fmt(anyelement)`, and main then added `fmt(int)`. In a fork the default called the new one.

**Found by.** An independent test of SQL (a model's).

**Cause.** A branch keeps an expression's text, which cannot say which was meant. `pg_dump` has the same fault.

**Fix.** A cut notes, from `pg_depend`, the newer overloads that an object's expressions do not call. They are left out of the choice there.

The note is for a whole table or view. So a fork refuses with `0A000` a table that calls the old function in one expression and the new in another, a change to such an object's calls, and `FOR UPDATE` or `REFRESH` of such a view. It also refuses those calls after a merge between two branches that have the overload, of which only one has the note. Forks from earlier releases have none. A fork's catalogs print such a call without the schema that PostgreSQL would add.

**Test.** `sql/B-a-default-calls-an-overload-that-main-added-later`, `later_overloads.sql`.

**Cost.** One query in the first cut after DDL.
