# Row security in a fork

## The problem

A branch's one role stands for the owner of every table, and only `FORCE ROW LEVEL SECURITY` was refused. But PostgreSQL changes who is asking in four places: a view's own tables,
a `SECURITY DEFINER` function, `REFRESH MATERIALIZED VIEW`, and the triggers that a foreign key's action fires. A fork ran all four as the table's owner. A view of one tenant's rows
showed every tenant's, and a `DELETE` through it merged into main.

## Apply or refuse

Applying a policy means translating it, giving `current_user` and `pg_has_role` the owner's answers, keeping leaky conditions behind it, and checking new rows in every writer.
Any slip there is another tenant's row. So a fork refuses, and the work went into refusing no more than PostgreSQL would filter.

## Knowing who is bound

| Option | Against it |
|---|---|
| Refuse every view and definer over such a table | Most belong to the table's owner, and were right. |
| Put owners in the descriptions | Every schema merge compares descriptions, and a change of role or of membership fires no event trigger. |
| Ask main when translating | Translations are shared by all forks of a generation, and `ALTER VIEW … OWNER` made no new one. A row host has none of main's roles. |
| Note it in the event trigger | It misses `ALTER ROLE` and `REASSIGN OWNED`, and a long migration would hold a row that cuts need. |
| **Objects of their own, which each cut of main checks** | Kept. A cut pays an index lookup for each table and partition, and more only if one has row security. |

With 500 tables the check took 0.5 ms, and 2.8 ms once 100 of them had row security and a bound owner's view. The cut's reading of their 500 sequences took 2.2 to 2.7 ms in the same runs.

The check runs after the cut's instant, against the objects that the cut sees. Checking first, as for settings, leaves a moment in which a view could be made and given away.
The objects reach row hosts with the others. A merge between branches takes the union, since it cannot tell which side is later.

## Following the role

A definer's role holds for all that it calls, fires and executes. Searching bodies for names would have refused every definer that has `EXECUTE`.
Copies of functions and writers were already made for each search path and set of temporary tables (`views.Lookup`), so the role became a third part of that. The refusal then
comes from the statement that uses the table, when it is reached. An owner whom nothing binds has no tag, and shares everybody's copies.
