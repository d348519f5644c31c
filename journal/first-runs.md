# Texts that miss the cache

## The problem

pgbench's simple protocol took 29 times PostgreSQL's time, and its prepared one 3.5. `abalance + 17` kept its literal, so three statements in seven were translated and planned at each run.
To find others, every translation was logged while Django ran its migrations and 100 tests. `tine_sql_translations_total` now counts them.

| Missed each time | Of Django's 1,092 | Now |
|---|---|---|
| `INSERT … SELECT * FROM UNNEST('{…}'::int2[]::bigint[])`, which is `bulk_create` | 251 | Lifted, but for `E''` strings |
| Arithmetic, signs and casts of numbers | 10 | Lifted |
| A temporary table's column with a built-in function's name | | Cached, unless that function could take a row |
| Savepoints with new names | 440 | Left. All took 27 ms. |
| `TRUNCATE`, whose form depends on its tables' sizes | 10 | Left |
| One `INSERT` that was tied to its session | 38 | Left, and not explained |

Lifting every number would be simpler, and wrong. PostgreSQL folds `n + 1 / 0` when it plans, and so fails even if no row matches. So in `SET` a part with no column keeps its literals.
Conditions keep their arithmetic, since an index may be on the expression. A sign goes with its number: `-2147483648` is an `int4`, and the digits alone are not.

On main, `now()` made the door read the whole session back. The door lists harmless functions by name, and Tine's stand-ins for branches share the built-in names.

## What a miss costs

`BenchmarkTranslation` translates a read by key, a join of four tables, a range, an update and an insert. The three builds ran side by side three times, on one core each, at a load of 200 to 300.

| | CPU for one of each, ms | Best wall time, ms: key | Join | Range | Update | Insert |
|---|---|---|---|---|---|---|
| Before | 32, 35, 34 | 5.6 | 26.7 | 17.6 | 15.3 | 6.3 |
| Walks read the structs, and not protobuf's reflection | 22, 28, 27 | 2.8 | 16.7 | 10.3 | 12.4 | 4.6 |
| And Tine's own subqueries are never parsed | 12, 14, 15 | 0.6 | 5.0 | 2.5 | 9.1 | 4.9 |

PostgreSQL's own parsing and planning are not in these. A write still parses and prints the frame of its direct form, which was a third of the last profile.

| Not built | Why |
|---|---|
| A generated walker | Two thousand lines, where cached lists of fields leave the lookups at 4% |
| General views for a first run | Two translations for each text that repeats, and the first has the worse plan |
| A cache of parsed subqueries | They would still be copied, walked and printed |

The stand-in for an unparsed condition was at first a string constant. A later pass took that for a condition which the planner might fold away, and had every read confirm its schema first.
Every answer was right, and the branches' CPU nearly doubled. Only the tests that count showed it. The stand-in is now a column.

## A direct write's subquery

An update's first run took 10.5 ms, of which 3.8 were in its direct form, mostly in parsing and printing the subquery that reads the row. That is now passed over, as a query's is.
Medians of three in `scripts/bench-statements`, at a load of 130, went from 12.0 to 10.6 ms, which is less than the profile promised and within the spread.
A read by key takes 3 to 4 ms and a join 5 to 7, so only writes miss their 4 ms. They make two forms, and PostgreSQL plans a larger one.
