# A fork ignored what is overloaded for a column's domain

With `=` defined for a domain `email`, `WHERE address = 'a@b'` used the operator of `text`. Functions and aggregates were chosen likewise. A comparison of composed sums with PostgreSQL's found it, but 0.5.0 has it too.

A branch gives the server such a column in its base type. A cast to the domain would run main's present checks, which an old row or an outer join's `NULL` may fail.
So the statement is refused, if one candidate takes exactly the column's domain and another could take the base type. `test/sql/testdata/scripts/domain_overloads.sql` has both sides of that line.

The binder does not know the type of a field of `NEW` or of a `record`, and one translation of a trigger's body knows nothing of its table. So a routine is refused where such an overload exists and the field may have lost that domain:

- A field of `NEW`, `OLD` or a typed row, or a `%TYPE` variable, may if some table has a column of that name and domain.
- Any field of a `record` may if some table has a column of that domain, since a query can rename it.

A cast to either type is the way on. `domain_overloads_fields.sql` has both sides, and `domain_overloads_absent.sql` shows that plain domains over `citext` and `text` meet neither refusal.
The subject of PL/pgSQL's `CASE` needed a check of its own, because its `=` is in no expression's text.

## By other routes

The first rule asked which table's column an argument is. That missed fields of rows, `unnest`, `lag`, a view's computed column, and functions of arrays or with `VARIADIC`. Now each value carries the column whose domain it has lost, by PostgreSQL's rules for when a domain survives.
A value that the binder cannot trace is refused if it could be such a column's: a parameter of `EXECUTE` or of a polymorphic function, or a temporary table's column. That refuses some calls that would have been right, but only where both overloads exist and a table stores the domain. See `domain_overloads_indirect.sql`.

A generated column, a check, a unique index and a trigger's `WHEN` all chose wrongly too, and so stored wrong rows. No user can add a cast there, since PostgreSQL drops one that changes nothing. Tine adds it, only on an overloaded call's own arguments.
It runs the domain's checks, as a call with no overload always has. A fork's own `ALTER TABLE` or `CREATE INDEX` that would apply such a call to existing rows is refused. A merge's check of stored values had the same fault, and took the right ones for a conflict. See `domain_overloads_stored.sql`.

A second reader met no refusal without both overloads, with `citext`, `earthdistance`, `information_schema` and `pg_dump`. Rows that 0.5.0 stored merge with the right generated values, and those that it wrongly let in are conflicts.
Three cases are open: an extension's own overloads, a temporary copy of a column, and a unique index over an old value that breaks a `NOT VALID` check. The added cast brings the last to overloaded functions too, where 0.5.0 accepted the write.
