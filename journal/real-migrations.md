# Real migrations

## The count

Public applications' histories, in plain SQL. Each migration runs on plain PostgreSQL, and in a new fork that is then merged. One that is refused or does not land is counted, and is then run on main, so that the history goes on.
At the end main's dump is compared with the plain database's. Tables are empty but for what the migrations insert, and main's owner is a superuser.

| Used while tuning | Migrations | Before | After |
|---|---|---|---|
| Supabase Auth | 78 | 14 | 0 |
| Supabase Storage | 80 | 50 | 1 |
| Graphile Worker | 20 | 10 | 1 |
| crates.io (Diesel) | 300 | 11 | 6, before an index could call a volatile function that only computes |
| Lemmy (Diesel), its first 180 | 180 | 9 | Not run again |
| Hatchet (goose) | 301 | 17 | Not run again |
| Svix (sqlx) | 16 | 0 | Not run again |

| Kept back, and run only afterwards | Migrations | After |
|---|---|---|
| Windmill (sqlx), its first 200 | 200 | 3 |
| Concourse; Harbor | 152; 39 | 1; 0 |
| Documenso; the first 250 each of Langfuse and Trigger.dev (all Prisma) | 674 | 0 |

That is 4 of 1,065 kept back, or 0.4%, and no final dump differed. But those were not run before the change, and Prisma's migrations are plain. The harder ones above are still far from that.

Four more histories were run later, once each, and nothing was changed for them. The first two ran under their own frameworks, with their data migrations, and their final dumps were not compared.

| | Migrations | Refused, or did not land |
|---|---|---|
| Redmine 5.0 (Rails) | 301 | 0 |
| Wagtail with Django's own applications | 189 | 0 |
| Ory Hydra (pop) | 228 | 0 |
| Umami (Prisma) | 29 | 0 |

Those are ordinary applications. The projects above that live in the database were not counted again.

What is left, by how often it was met:

| Refused | Met | What it would take |
|---|---|---|
| A function that changes the schema and goes on with static SQL, as partition managers do | 8 | Translations for each generation inside a shared copy |
| Adding a label to an enum that is in the key of a partitioned table | Up to 5 | A key's field cannot change type in shared side tables. Other tables are now copied, as for a change of the key's type. |
| `ltree` | 2 | See [extensions](lent-extensions.md) |
| Roles; landing a swap of partitioned tables, whose key's name is taken | 2 each | Roles belong to the server. The swap was not traced. |
| `ALTER TYPE … ATTRIBUTE`; `INHERITS`; `xmin`; a trigger that refreshes a view; `COMMIT` in a loop of `EXECUTE`; landing a renamed label, or an unfinished partitioned index; a merge of 82 changes of type, which passed the count's two minutes | 1 each | |

## Agents' commands

A model wrote down 112 commands that an agent might type, and each ran in a new fork's first database and on a private copy. Two need a superuser. Of the other 110, 15 (14%) were refused or gave another answer, against a target of 10%:

| | |
|---|---|
| Refused | `citext`, `hstore` and `ltree`; `pg_locks` by relation, twice; `xmin`; `SET LOGGED`; `INHERITS`; an aggregate; a collation; a rule; `ALTER DATABASE`; `pg_dump -j`; a function that changes the schema and goes on |
| Different | `pg_stats` is empty |

Two more gave other notices. Six differed only by the comparison: a process's number, the server's own roles and databases, or a copy's fresh statistics. The list is not the one by which half had failed at 0.6.1, so the two figures do not compare.

`DROP DATABASE` of the first database empties it. A mark that it is gone would have been closer to PostgreSQL, but every login, listing and fork would need to know it. With an empty `public` left, a tool that asks before it creates works as well as one that does not.

## An index that calls your function

PostgreSQL folds an index's expressions for whoever reads the table, Tine's superuser included. So a merge refused any new index that reached one of the user's functions: 9 of the 111.

| Option | Against it |
|---|---|
| A flag that says it was reviewed | A trainer would set it always, and a rollout's code would run as a superuser. |
| Bind the body, and vet what it calls | A body is resolved when it runs, under any search path, and `x.f` is a call too. |
| **Judge its words** | Kept. No function reached may be a definer, be volatile and more than one `SELECT`, or have `FROM`, `TABLE` or `EXECUTE`. No word may be the name of a built-in function that is not immutable, but for a short list that read the clock or formats. |

At first this also let a merge replace the body under an existing index. That is safe for rights, and leaves the index holding the old results, so it stays refused.

## Default privileges

A merge makes objects first and repeats grants last, so replaying `ALTER DEFAULT PRIVILEGES` alone would miss the tables that the same branch made after it, and replaying it first would catch those made before.
Each later object gets a grant of its own instead. That is exact but for a `REVOKE` where defaults are set both for the schema and for all.
