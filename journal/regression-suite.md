# PostgreSQL's regression suite, in a fork

## The problem

Tine's own tests ask what their authors thought of. PostgreSQL's suite asks what its authors did, over thirty years. Its expected output cannot be used, since it prints plans, OIDs and
unordered rows. So each statement of 60 of its files runs in step on plain PostgreSQL 18.6 and in Tine, and the two results are compared: rows as a multiset, columns, tag, `RAISE` notices, or SQLSTATE.

| Mode | Does |
|---|---|
| a | A whole file runs in one fork. Main must then be unchanged, and the fork is merged. |
| b | DDL runs on main and the rest in a fork, which is merged and replaced at each DDL. Main's tables are compared after each merge. |

A refusal is honest, so only statements that differ in silence were traced: both sides succeed with other results, only the fork succeeds, a merge leaves other rows, or main treats DDL differently.
A statement that differs in both modes counts once.

## Causes

At release 0.3.0 (38b2ef9), 145 statements differed, besides 54 queries of the catalogs. The causes were assigned by a model, from each statement and both results.

| Cause | Statements | Outcome |
|---|---|---|
| **Tine** | **77** | |
| Main refuses DDL on a type, or on a table's row type, that a fork holds | 33 | Fixed |
| `pg_locks` is empty | 11 | Refused, in a view or function too |
| `PG_CONTEXT` names Tine's functions | 5 | Fixed |
| A function runs another number of times | 5 | Remain. In each the planner calls it elsewhere, and the rows are the same. [See below](#what-became-of-those) |
| `restrict_nonsystem_relation_kind` is ignored | 3 | Refused, but for pg_dump's own statement |
| A `regclass` is spelled as on main, or as a number | 2 | Fixed |
| `SET EXPRESSION` ignores partitions' own expressions | 2 | Fixed |
| `plpgsql.extra_errors` is ignored | 2 | Fixed |
| A scalar function's whole row is a record in `MERGE` | 1 | Fixed, and `f.*` is refused |
| `COPY` accepts `FREEZE` twice | 1 | Fixed |
| `COPY` accepts `FREEZE` without a truncation, and loads the rows | 4 | Harmless, and documented |
| Plans in notices, `current_user`, `pg_stats`, `relfilenode`, a gap in a sequence | 8 | Harmless, and documented |
| **The comparison** | **68** | |
| Rows that nothing orders, fed to a window, aggregate, cursor, trigger or new identity column | 33 | |
| Tables that hold `random()`, the time or OIDs | 15 | |
| Its own savepoint or transaction fails `COPY FREEZE` or `DETACH CONCURRENTLY` on the plain side | 13 | |
| The sides fell out of step after an error or a refused merge | 4 | |
| A setting or prepared statement that only one side's session still had | 3 | |

The catalog queries differed in 69 comparisons of a slightly earlier run. Of those 23 were fixed, 12 are refused, 22 are harmless and 12 were the database's name.

## The run after the fixes

At 720f721, 96 statements differ, and 31 queries of the catalogs.

| Cause | Statements |
|---|---|
| The comparison | 66 |
| Harmless, and documented | 12 |
| `pg_locks` through a view | 11 |
| Calls of a volatile function | 5 |
| A `regclass` with its schema | 1 |
| New, since main now accepts the DDL before it: a fork inserts past a check that a change of a row type has broken, where PostgreSQL raises `42804`. The merge then fails. | 1 |

## What became of those

The suite was not run again. `corners.sql` and `records.sql`, in `test/sql/testdata/scripts`, hold the cases.

- `pg_locks` was judged by the client's text, which does not show what a view or function asks. Each is now judged by its own tree.
- Two of the five counts of calls, at lines 872 and 922 of `subselect.sql`, follow `ALTER FUNCTION … STABLE`. That lets the planner call a function as seldom as it likes, so PostgreSQL promises no count.
  With the function volatile, the counts agree. The other three were not traced again.
- `tableoid::regclass::text` has no schema now.
- pg_dump sets `restrict_nonsystem_relation_kind` on every run, so refusing all of `set_config` would stop dumps. Its one statement is known by its text.
- A `record` that `EXECUTE` fills has no type to ask about. `record_send` writes each field's type before its value, so the check reads that. It costs a copy of the record each time one is printed or filled.

## What was learned

- The comparison's own savepoints, its loss of the session at each merge, and rows in another order make most of the noise. Each was read, because the real ones look the same:
  `UPDATE 3` for `UPDATE 2` through a security barrier sat between two harmless differences in the order of notices.
- A merge's comparison of whole tables found what no statement showed. The suite counts the rows that one `MERGE` writes and never reads them, and they held `(1)` for `1`.
- The suite's tables mostly have no key, so it says little about writes by key, or about kept answers.
