# Knowing what a statement means

## The problem

The rewriter decided what to guard and what to refuse from names. A column called `doc` was `jsonb` if some table said so, a
function was dangerous if it matched a list, and a statement "compared OIDs" if one of its words did. Each guess was found out:

| Guess | What broke it |
|---|---|
| A name has one type | `SELECT payload AS doc` turned `json` into "`jsonb`", and a later row of main failed the query and showed in its error. |
| `lower` cannot fail | `lower(numrange)` is a `numeric`, which overflowed a float. |
| An operator called `@>` cannot fail | intarray's does, on a null. |
| Dangerous functions have known names | PostgreSQL's manual tells users to give `crosstab` a name of their own. One such alias read a sibling's rows. |

The same guesses cost indexes: every join on `numeric`, and every full-text, trigram or regular-expression search, read the whole table.

## Where types come from

| Option | Verdict |
|---|---|
| Run unguarded, and again with guards on an error | Tried earlier. A `NOTICE` and `pg_sleep(length(body))` tell of invisible rows with no error. |
| Have PostgreSQL analyse the statement, as a view, and read the stored tree | Exact, but not built. It is DDL for each new statement, and does not work for writes, for parameters with no type, or for a piece of PL/pgSQL. |
| Describe each subexpression over the wire | Not built. It takes a round trip for each, and gives types but not the casts, which are what fails. |
| PostgreSQL's catalogs, and its rules of choice in Go | Chosen |

One query reads the server's types, functions, operators and casts, in 100 ms. A second, of 1 to 2 ms, says whether they have changed. Binding a
join of two tables takes 54 µs, of the 5 ms that translating it took on the same busy machine.

The rules are copied, so they may be wrong. Three things limit the harm. The binder returns every candidate that it cannot rule out, and a condition is safe only if all are. The
policy judges a call by every function of that name and arity, so a wrong type lets nothing through. And `TestBinderAgreesWithPostgreSQL` compares 2,658
expressions with the server's answer: the binder knows 2,424 and has none wrong. Its first run found two that were, both of the pseudo-type `record`.

Three things have no type that the text shows:

- **Parameters.** One takes its type from its first use, and the rewrite moves uses about. So each use is bound as if it were first, and a parameter whose uses disagree is unknown.
  Types that the client declares are part of the statement's key.
- **Variables of PL/pgSQL**, and columns of temporary tables. Following a record through a function was not attempted. With one side unknown, most comparisons are still safe, since
  only a few implicit casts can fail. But one of those is `bigint` to `oid`, which would have guarded `id = NEW.id` in every trigger. There PostgreSQL is asked: the
  other side goes through `tine_run.number`, whose overloads are inlined.
- **`x.f`** on such a row, which PostgreSQL may read as `f(x)`. The query gains a condition that parses only if `f` is a column, and that the planner drops.

## What is harmless

The first plan was to trust `LEAKPROOF` and add a list. An old test failed at once: `circle = circle` is marked leakproof, and overflows. So shapes are taken out, and the list adds, by library
and C symbol, what only allocates memory: b-tree comparisons, `jsonb`, ranges, text search and trigrams.

A constant that can fail, such as `1 / $1`, had passed as safe because it fails for any row. But it is computed only for a row that has met the earlier conditions, so
`WHERE secret = 'guess' AND n = 1 / $1` told whether an invisible row matched. Guarding it would cost `at > now() - $1::interval` its plan. It is now also computed once, before the scan.
A regular expression is compiled in the same way, and is unguarded only if it is a literal that cannot backtrack.

A cast like `(meta ->> 'rank')::int` can fail, and so can `to_tsvector`. But an index on it has computed it for every live row of main. So the guard stays, and the condition is repeated on that one
layer. The index in the fork's catalog proves nothing, since main may drop it and then write anything. A function checks main's own, and is `IMMUTABLE`, so it runs in planning; dropping the index
makes PostgreSQL plan again. Main's history and the branch's versions are still scanned. `LIKE $1` gets a second condition too, whose pattern is `%` if the real one could fail.

## The second wall

Inline reads take the lineage as parameters, to save a statement, so their views could not filter by branch and were open to any text that ran as the role.

| Option | Verdict |
|---|---|
| The views check a token | Not built. Each read would set and verify one, and test visibility twice. |
| A second role for statements that call functions | Not built. Text that runs as a role can `RESET ROLE`. |
| The views check who is asking | Chosen |

Text that gets past the rewriter is run by some function. So those views can be planned only at the top of the stack, in a statement whose text a node has signed. The check is folded away in planning.
A function could still `EXECUTE` a prepared statement with another lineage, so the gate also compares the start of `current_query()`. That costs 1.8 µs of a 130 µs read by key (medians of 20,000, taking turns).

The signature is a comment at the start of the text. That broke a lock function which looked at the first word of `current_query()`, and a script in `test/sql` caught it.

The general views check the token, and have no barrier. Text that passed the rewriter could not select another branch's row from them, but could still make a condition fail on one.

## The printer

Classing each field of the parse tree as honoured raised the question of whether the deparser honours it. All 23,940 queries and writes of PostgreSQL's regression suite came back as the same tree, which suggested that it does.
Putting each of 28 operators inside each other did not: 195 of 812 came back different or not at all. `(a AND b) IS NULL` was printed with no brackets.

Reading its source then showed names printed with no quotes: of windows, arguments, parameters and `USING` aliases. A quoted name was a way to send any text past the rewriter, and a function's copy is created with Tine's own
rights. `syntax.Deparse` now adds the brackets and quotes. A tree with any unusual name is also parsed again, and refused unless it still has them all.

The limit on depth, which protects the parser's stack, counted tokens and took `AND` for the end of an item. `a.and + a.and + …` and a chain of `BETWEEN`s both slipped under it.
Timing 21 shapes of awkward statement found another way in. The tree of `SET (a, b) = source` has a copy of the source for each column, so 6 kB of text took more than 8 s, and nesting would multiply that.
The tokens are now counted for it too.

## Names by OID

A `regclass` is printed from the real catalogs, in results and in errors. Following such values to every place that prints them cannot be complete, so they are now checked on the way in: each implicit cast that the
binder finds becomes an explicit one, which knows only the branch's objects. A conversion with no place for a cast, as in a `UNION` or `COPY`, is refused.

PL/pgSQL converts in a dozen places: assignment, `INTO`, loops, `FETCH`, a cursor's arguments. Checking after each was rejected, because a handler can catch an error between the conversion and the check.
A variable of such a type is cast each time that it is *read* instead, which also tells the binder its type.

## What main creates later

PostgreSQL resolves names again whenever it plans. Writing `OPERATOR(pg_catalog.=)` would pin most operators, but not those of `IN`, `CASE`, `NULLIF` or `USING`, nor the copies in Tine's own forms.
So a use that is not an exact match in `pg_catalog` carries an `IMMUTABLE` check, which planning folds away. It fails if the server has a newer operator than the binder saw, and the statement is translated again.

That check first compared OIDs in its own snapshot, and missed three things: a `REPEATABLE READ` snapshot older than the operator, an old operator moved onto the search path, and casts.
No SQL function lists operators from the latest catalogs, so an event trigger now raises a sequence to the id of each transaction that makes or moves one. A snapshot that cannot see some committed
transaction up to that id gets `40001`. Keeping only the last writer's id, as the check for redefined functions did, let a later rollback hide an earlier commit.

## Types that show only at run time

Beside a `regclass` that the binder cannot see, as in `coalesce(r.field, 17000)`, any number becomes one and prints another branch's name. Making the result safe needs the branch's copy of the catalogs,
which every trigger with a `coalesce` would then have had to make. So such an operand goes through an inlined function that asks for its type during planning, refuses an alias, and leaves only the operand.

## Volatile calls

A guard made `WHERE f()` depend on its one-row relation and on nothing else, so PostgreSQL tested it once instead of for each row. Such a term now leaves the relation unnamed, and is tested on the whole join.
`random()` had counted as harmless, but a seeded sequence told how many invisible rows it had met. The conditions of an upsert and of `MERGE` could run on rows that had matched nothing.

## What is left

- The walk that points names at the views is still one `Translation`. It calls the guard at each level of a query, because `MERGE`, upserts and row locks make new queries as they go.
  What could be decided before or after the walk, or from one query alone, is a package of its own.
