# What a fork keeps after its migration

## The problem

A fork's first schema change gave it a schema of generated objects, and a cache of statements, of its own. After a column was added to one table, a read and an update in each of 20 others
took 24 to 28 times as long, in every sibling.

## Options

| Option | Against it |
|---|---|
| One schema for all objects, named by content, with a count of users | The counts are written by every fork that migrates, and must agree with cascading drops, eras and crashes. It saves no translation. |
| **Put in main's generation what main's generation would have built** | Kept. A fork's cut keeps that generation, so nothing is counted. What is there is bounded by main's schema, whatever forks do. |

So siblings do not share the objects of a table that each has altered. They could not yet: an added column's field is random, and a new table has side tables of its own.

After the change, those 40 statements took 28 ms following the migration, which was no more than without one, and the fork added nothing to the catalogs.
The two halves were not timed apart. Sharing the objects is what ends the growth of the catalogs, and sharing statements is what ends the 40 translations; a test counts each.

## Statements

Each object notes the tables that it was generated from, and those whose referrers it asked for. A migrated fork takes main's translation of a text if all of those are as they were, and if no word of the text
is the name of something that it has made, changed or dropped. The words catch a new table or function that takes a name over.

Handing a fork's translations back to main's cache would need the same proof in the other direction, where a dropped foreign key leaves no trace. So a miss is translated for main, once for the node, and then judged.

Nothing is shared once a fork has changed a type, a function or a schema that it inherited. Nor is what uses a view, a function or a trigger of the user's, or an object that uses itself, as a cascade within one table does.

Objects of 0.5.0 are in schemas that are named for other templates. Nothing uses them after an upgrade, and they go with their generation, as before.

## A second reader

37 statements ran after each of 31 migrations, beside PostgreSQL: new foreign keys, triggers, overloads, labels, domain checks, partitions, renames, and names that hide others on the search path. No translation was stale.

One answer was wrong with a fresh translation too. An operator runs main's own function, whose body passed over an overload that the fork had added. That is now refused, as a changed function is.
Such a statement is no longer taken over from main's schema, which would have skipped the refusal. The test is `TestMainsFunctionNeverPassesOverABranchsOverload`.

When main renamed a type while a fork had a deferred check waiting, the commit failed with `3F000` and a generated schema's name. It now gives `40001`.

## What siblings still build

Django's hundred tests ran on a fork's own rows, after a migration that adds an indexed column. A child of a fork that had already run them shares everything, and so bounds what sharing among siblings could save.

| Three runs by turns | Seconds | The servers' CPU seconds |
|---|---|---|
| PostgreSQL | 4.0, 4.8, 4.0 | 1.9, 2.2, 1.7 |
| A fork that has migrated itself | 7.7, 8.0, 7.2 | 4.9, 5.2, 4.8 |
| The child | 6.3, 7.3, 7.2 | 3.9, 4.4, 4.2 |

That is about 0.7 s of CPU for each sibling, half of it in the node. To save it, equal migrations must give equal fields and one generation, and merges tell two siblings' columns apart by those. It was not built.
The one definition whose cost grows with the data, [an added index](added-indexes.md#siblings), is shared.

The rest is in inserts of single rows, at about a millisecond each. A fifth of the statements' time is `nextval`, and no other function has a tenth.
