# A fork ignored what is overloaded for a column's domain

With `=` defined for a domain `email`, `WHERE address = 'a@b'` used the operator of `text`. Functions and aggregates were chosen likewise. A comparison of composed sums with PostgreSQL's found it, but 0.5.0 has it too.

A branch gives the server such a column in its base type. A cast to the domain would run main's present checks, which an old row or an outer join's `NULL` may fail.
So the statement is refused, if one candidate takes exactly the column's domain and another could take the base type. `test/sql/testdata/scripts/domain_overloads.sql` has both sides of that line.

The binder does not know the type of a field of `NEW` or of a `record`, and one translation of a trigger's body knows nothing of its table. So a routine is refused where such an overload exists and the field may have lost that domain:

- A field of `NEW`, `OLD` or a typed row, or a `%TYPE` variable, may if some table has a column of that name and domain.
- Any field of a `record` may if some table has a column of that domain, since a query can rename it.

A cast to either type is the way on. `domain_overloads_fields.sql` has both sides, and `domain_overloads_absent.sql` shows that plain domains over `citext` and `text` meet neither refusal.
The subject of PL/pgSQL's `CASE` needed a check of its own, because its `=` is in no expression's text.

Other ways on which the domain is lost are still open: `sql/B-an-overload-for-a-domain-is-missed-where-its-column-comes-indirectly`.
