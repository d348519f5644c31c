# Keeping a branch's SQL inside the branch

## The problem

All branches run as one role, so that they share connections and plans. Their SQL is untrusted, and the tables that it reads hold siblings' rows and main's later ones.

This page has the first design. [binder.md](binder.md) tells how types replaced its guesses, and how the second wall was closed.

## Where the boundary is

Privileges cannot be the boundary. Fast reads need views without a barrier, and a role cannot be given those for the door's text and denied them for dynamic SQL. Secret names do not help, since catalogs
and errors show them. So **the rewriter is the boundary**: all text that runs as the role passes through it, and it admits only relations and functions that it knows.

Privileges are the second line. The role has no rights on the user's tables or the side tables, and cannot write a version or use a general view without a token that the cluster's secret signed. An
`IMMUTABLE` function supplies the key, so it is folded into the checking function's plan, and a check is one SHA-256 with no table read. Text that did get past the rewriter could read every branch's rows
through the views that inline reads use.

| Way round it | Closed by |
|---|---|
| The user's functions, `SECURITY DEFINER` or not | Copies with translated bodies and the caller's rights. PL/pgSQL is cut up by a tokenizer that copies nothing able to call a function. |
| `EXECUTE` | The text is looked up among translations sent with the token. A miss fails the statement, and the door runs it again with one more. Text that differs on each run is refused. |
| `x.f`, which calls `f(x)` if `x` has no such field | Settled before translation, if the branch or the server has a function `f`: left as a known column, made a call, or spelled so that only a column fits. Checking only the branch's catalog, as at first, let a branch drop its `f` and reach main's. |
| `lower(1)`, which finds main's overload | Built-in names are qualified with `pg_catalog`. The branch's own overloads are copied beside wrappers of the built-in ones. |
| An `IMMUTABLE` function that reads a table | Its copy is `STABLE`, or one branch's answer would be folded into a shared plan. |
| `query_to_xml`, large objects, `pg_cancel_backend` | Refused |
| `EXPLAIN ANALYZE`, whose count for an index scan says whether a sibling holds a value | Only the top node is measured. |
| Advisory locks, `NOTIFY`, `set_config` | Stand-ins that add the branch or check the name |
| 100,000 nested operators, on which the C parser recurses inside the node | A depth limit, estimated from the tokens and checked again on the tree. The first limit, 3,000 tokens, was a guess: a test just under it crashed the deparser with 1,490 nested subqueries. |

Main's own operators, casts, aggregates and domain checks call main's functions uncopied, with the role's rights.

## Conditions that can fail

PostgreSQL orders a scan's conditions by cost, and the visibility test is the dearest. So `note::int > 0` can fail on a sibling's row and quote it.

| Option | Verdict |
|---|---|
| `security_barrier` | No join condition reaches an index through it. Kept only for writes through a user's view, which may not be a join. |
| Make the user's condition look dearer | Not built. It distorts the plan, and a session can change the costs. |
| `CASE WHEN visible`, with a hidden column | Not built. The column would show in `*`. |
| Make the condition a join condition | Chosen |

The rewriter joins a relation with one row and no columns, and wraps the condition in `CASE WHEN guard.* IS NOT NULL`. It then depends on two relations, so it is tested above the scan. `*` gains nothing,
and the other conditions keep their indexes. Computed columns of subqueries and views get the same guard, since an outer condition would carry them down.

Comparisons, `LIKE` with a constant pattern, and a few functions such as `lower` are not guarded. Two that look safe are not: `LIKE` fails on a final backslash only if the row matched so far, and `->>` on
`json` fails on `\u0000`.

Implicit casts can fail too, as `numeric` 1e400 does against a `float8`. The rewriter does not know the types of expressions. So it guards a `numeric` column that could overflow a `float4`, unless the column
meets only literals or exact casts, and it guards every `CASE` and `COALESCE`. The price is that such a column gets no index in a join or against a bare parameter.

A `bigint` that meets an `oid` is cast too, but guarding every `bigint` would take every key's index away. So the guard falls on statements that name something which may hold an OID. The first
version applied that to a whole function, which would have made an audit trigger that mentions `TG_RELID` scan its tables; it now follows the variables. Going through the other implicit casts and the
operators that passed as safe found more: shapes (`=` computes an area), `macaddr8`, `USING` between a date and a timestamp, `json` renamed by a view, a user's own operator, and a volatile call with
no column in it, which ran once for each invisible row. Extensions' operators with those names are still trusted.

`TestInvisibleRowsRaiseNothing`, `TestImplicitCastsSkipInvisibleRows` and `TestComparisonsSkipInvisibleRows` hold such statements.

## Limits

A counter of bytes written would be a row that all of a branch's writers update. Instead a row is recorded as 256 kB with a chance in proportion to its size. At the default 10 GB that is 40,000 samples, so
the limit holds to about 1%, and nearly every write records nothing.
