# Policies in a branch

## The problem

A branch refused any change of a table that had row security, even a new column. Applications that publish their tables through an API turn it on for all of them.
Of 975 public migrations, each run in a new fork and merged, 111 were refused or could not land, and about 70 of those for this reason. See [real migrations](real-migrations.md).

A table's policies, statistics and ways of storing were already described, as *trimmings*: the statements that make them, for the catalogs to show. No merge carried them.

## Options

| Option | Against it |
|---|---|
| Only drop the test, and keep main's trimmings as they are | An independent trial (a model's) did that in four lines. A renamed column then leaves a policy's text stale, a cascade takes a policy in the fork and not on main, and `ENABLE ROW LEVEL SECURITY` is still refused, which most such histories have. |
| Record the statements and repeat them at the merge, like grants | A policy depends on columns and functions. Only a copy that has it can refuse `DROP COLUMN`, and `pg_policies` must show it to the migration's own `IF NOT EXISTS`. Two sides' changes would never conflict. |
| Describe policies as structures | Every stored description of such a table would need a migration, for nothing that the text lacks. |
| **Read each trimming's text into a label, a body and its undoing, and merge it as a piece** | Kept. No stored format changed. Conflicts, choices, reverts and diffs came from the merge of pieces. |

Making them one more kind of *part*, beside indexes and triggers, was considered and not built: parts are also what online merges build ahead and what validation reads.

Toast options and a key's index options had been accepted in a fork and then left out of its merge. They are trimmings too, so they now land.

## Whom it binds

A branch's role stands for the owner, so enabling row security filters nothing for it. But a view or a definer of another role's is bound from then on, and [a fork must refuse that](row-security.md).
A cut knew who is bound only for tables that had row security at the cut.

| Option | Against it |
|---|---|
| Take every owner to be bound | Storage services and job queues keep their logic in definers over those very tables. All would be refused after the first `ENABLE`. |
| Ask main when the statement runs | That is main's present and not the cut's, and a row host has no roles. |
| **Each cut lists what *strangers* own: roles that lack the rights of some table's owner** | Kept. With one owner the list is empty. A cut's check must now watch the owner of every kind of object, where it had skipped tables and plain functions while nobody was bound. |

## Roles that the scratch database lacks

A row host has none of main's roles, so a policy `TO shop` could not be loaded there, and would have seemed dropped after any change of its table.
Copying roles to the host would let a fork create any number of them. So the scratch database's own role stands in, and the list is put back as text. `TO CURRENT_USER` goes the same way.

## What went wrong

- A dropped table's statistics were dropped first, by the table's owner, who need not own them. They now go with the table.
- A revert that makes a column again carried the statistics target of the column that had stepped aside.
- PostgreSQL folds the expressions of extended statistics for whoever plans a query, as it does an index's. They are vetted with indexes.

## Left

A partition's own trimmings are in no description, so giving it any is refused. `FORCE ROW LEVEL SECURITY` lands, but the branch then refuses the table, as any fork of a main that has it does. Applying policies is the next step, and a large one.
