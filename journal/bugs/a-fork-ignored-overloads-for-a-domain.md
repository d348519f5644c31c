# A fork ignored what is overloaded for a column's domain

With `=` defined for a domain `email`, `WHERE address = 'a@b'` used the operator of `text`. Functions and aggregates were chosen likewise. A comparison of composed sums with PostgreSQL's found it, but 0.5.0 has it too.

A branch gives the server such a column in its base type. A cast to the domain would run main's present checks, which an old row or an outer join's `NULL` may fail.
So the statement is refused, if one candidate takes exactly the column's domain and another could take the base type. `test/sql/testdata/scripts/domain_overloads.sql` has both sides of that line.

The binder does not know the type of a field of `NEW` or of a `record`, so that is still open: `sql/B-a-records-field-misses-an-overload-for-its-domain`.
