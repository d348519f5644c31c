# Which index an upsert means

## The problem

A fork writes through views, which take no `ON CONFLICT`, so Tine must know the clause's indexes itself. It compared an outline of each
expression with the index's: casts stripped, `IN` and `LIKE` respelled, lists sorted. Every spelling that PostgreSQL normalises needed
a rule. Five cases were open against 197 lines of those: `BETWEEN`, `CASE`, `numeric(10)`, a narrower condition, and one wrong answer,
where `(v::varchar)` was taken for the column `v`.

## Options

| Option | Result |
|---|---|
| More rules | Not tried. A narrower condition needs PostgreSQL's prover, and an SQL function its inliner. |
| `EXPLAIN` on main's table | Not tried. It has main's present indexes, not the fork's. |
| `EXPLAIN` on an empty copy in a scratch database | Chosen. All of `arbiters.sql` passed at the first run, and so did the five cases, but for a parameter. Operator classes now work too. |

A question takes 20 to 50 ms on a busy machine. The answer is kept by schema, search path and clause, so a node asks once. A clause that
only lists columns, as ORMs write it, is settled without asking unless a partial index has just those columns. So most upserts
still need no scratch database.

## What the answer depends on

- **Settings.** `coalesce(at, '1970-01-01')` matches in one time zone and not in another. If a unique index holds such a constant and the
  clause has a string, the session's settings go with the question, and the translation is not shared.
- **Parameters.** PostgreSQL goes by the value, in a custom plan. One translation serves all values. So Tine asks twice: without the terms that vary,
  and with every index's own condition added. If the answers agree no value can matter. Otherwise it refuses. Dropping those terms
  alone would have been wrong: a full index would match, and the partial one beside it be missed.
- **Temporary tables** are the server's own. Their indexes hold checks of main's casts and operators, so the clause is given the same checks, and matches.

## A second reading

Errors were taken for the clause's own by their class, and a trigger's copy keeps those. So one `42501` from a scratch database's login made the trigger fail
for as long as the schema lasted. Now only what `EXPLAIN` itself raises counts. A column written with its schema, which the question's alias hid, works again.
A function of the clause that never returns runs in the scratch database, where the session's `statement_timeout` and cancel do not reach; that database's own limit ends it.
