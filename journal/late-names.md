# Names that come to mean other things

## The problem

PostgreSQL finds a function's names when it runs. Tine finds them when it makes a fork's copy, one for each search path and set of temporary tables.
A deferred trigger, a cursor, and a temporary view or trigger outlast the lookup for which they were translated, and then **used the wrong table**.

Four guards stood where such things are called. Each matched words: of the statement, of the functions that it might call, of the triggers of the tables that
those might write. Every round of testing found another route, such as a view, a cascade, a `DO` block or a second trigger. They also refused a variable that was only named like a view.

## Options

| Option | Result |
|---|---|
| More routes at the call site | The routes are those of PostgreSQL itself. Rejected. |
| A check in only those copies that are reached late, by a further tag of the lookup | Not built. It costs ordinary calls nothing, but gives views a second row type, and misses cursors and `set_config`. |
| Every copy checks on entry | Chosen. No route matters. |

The translation notes each name that it seeks without a schema, so comments, strings and variables do not count. On entry the copy compares `search_path` with the two
likeliest spellings of its own, and asks whether the backend has a temporary schema. Only otherwise does it call a function that finds each name's schema again. A body
with no such name has no check. In an SQL function the check goes in `WHERE`, or in a `CASE` round its one value, so that it can still be inlined. A first version gave it a statement of its own, which changed
the statements' numbers in an error's context.

The same notes choose whether a view needs another copy under a function's path. That had matched words too, and missed functions, sequences and types that the path lacks.
A name that PostgreSQL has as well, such as `length`, may stand without the user's overload. So the caller lets that one go missing, and the overload's own copy does not.
Calls were first still followed by their words, which gave a view a second row type for what a function with its own path called; they are noted too.
The finer choice also showed that an SQL overload which cannot be translated failed the calls of its namesakes. It now fails only its own.

`EXECUTE` needed no check of the path: it now sends the path in force with its text, and gets the right translation. The temporary tables are not sent, since
names that change on every run would never be found again. Its translation carries a check of those.

A temporary table's index that runs one of main's functions had a guard of words too. A copy now notes the temporary tables that it writes, and checks their indexes on entry.

So had a temporary view or trigger that the fork's own schema change has outdated: read by a function, it still ran the function that the fork had replaced. The session now
sends those relations' names with its token, and the same check follows views, partitions and cascades to them. One that a block or function makes is noted for each session that runs code of that schema.

The check adds about 0.3 µs to a call that takes 2, and about 1 µs once the backend has a temporary schema (500,000 calls, two runs and one, on a busy machine).

## What is left

It is a refusal where PostgreSQL has an answer. A right one needs a copy for a lookup that is known only at run time, for a caller that PostgreSQL has already stored.
A body that has `regclass` or the like is tied to its whole path, by that word.
