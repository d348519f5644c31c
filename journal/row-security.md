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

## A second reading

Fifty-five routes were run on main and in a fork, and compared: defaults, checks, domains, operators, aggregates, deferred and statement triggers, inheritance, cursors, prepared statements and temporary objects.

- A fork could make a bound role's function `SECURITY DEFINER`, as a migration's `CREATE OR REPLACE` does, and it then saw every row. Only owners of definers had been recorded. So had only those of tables that
  already had a cascade. Now every function's and table's is.
- The functions in a cursor's query run as whoever fetches. A bound definer is now refused a cursor that its own body does not open.
- A definer may use its caller's temporary relation, which PostgreSQL would deny it for want of a grant. A fork checks no privileges, so a plain table is allowed.
  But a temporary view, trigger or default was translated for whoever defined it, and would serve the definer unfiltered. The copy's entry check now refuses any that its own body did not make.

Cuts of 0.5.0 do not say which partitions have row security. Taking all of them to have it would have refused views and definers wherever a table is partitioned. Giving old cuts a new object would have changed their
generations' names. So the upgrade records the partitions that it finds, in an object that a catalog has only if its cut does not. Row security that main turned off before the upgrade is beyond knowing.

## Not looking at every table

A cut's cost must not follow the number of tables, and three things change who is bound.

| Change | Noticed by |
|---|---|
| DDL | A row that its transaction inserts. A counter cannot tell a change that was under way at the last look, and a shared row would make migrations wait for each other. |
| A role's attributes or memberships | Asking again, of each role that owns something. |
| `REASSIGN OWNED`, which fires no trigger | The owner of one object of each such role, since it moves all or nothing. |

The first cut after a change looks at everything, and so does the first in each minute's audit, which covers DDL whose triggers did not fire.

With 500 new tables, 100 of them guarded, a cut's check now takes 0.04 ms, as against 0.03 ms with 10. The full look took 45 ms there, since with no statistics it joined every table to every guarded one. It now looks each up, in 5 ms.
