# How a branch writes rows

## The problem

A branch's write must mean what it means on a table: types, defaults, triggers, constraints, locks, errors and tags. But its rows are a view, and most of them have no tuple that the branch may touch.

## Statements

`INSERT`, `UPDATE`, `DELETE` and `COPY` go as they are to a view with `INSTEAD OF` triggers, so PostgreSQL still does the assignment casts, parameter types, defaults and `RETURNING`. The other option
was to copy the affected rows into a real table with the user's constraints. It was not built: the table's unique indexes would make siblings wait for each other, and still not see inherited rows.

| A view does not take | It becomes |
|---|---|
| `ON CONFLICT DO UPDATE` | An insert that returns each row's rival, an update joined to that, and an insert into a view that keeps nothing, for the tag and `RETURNING` |
| `MERGE` | One write for each `WHEN`, sharing a snapshot |
| `FOR UPDATE` | A lock function between the sort and the limit |
| `ctid` | A further column of a second view, with `*` spelled out. It is where the visible version is stored, which main can change, so it may not enter from outside the statement. A hash of the row would be stable, but would not keep the first of two duplicates. |
| The user's triggers | Ordinary functions with `NEW`, `OLD` and `TG_*` as parameters. On the view they would see the wrong table and timing. |

Objects are generated when a statement first needs them, since a migration makes a schema generation for each statement and touches few tables.

A foreign key is checked as each row is written. Only a failure is queued, to be looked at again when PostgreSQL would have looked, so the usual write queues nothing.

## Locks

Serializing a branch's writers would hang any test that holds a transaction open on one connection and writes another row on a second. So rows and unique values have advisory locks, on hashes that
include the branch. [row-locks.md](row-locks.md) covers transactions that take many, and [serializable.md](serializable.md) that level.

Having locked a row, a write compares the branch's own version in the statement's snapshot with the one that is there now. A `STABLE` function sees the first and a `VOLATILE` one the second. If they
differ, the door runs the statement again, in place of PostgreSQL's recheck. No exception handler can catch that signal.

`REPEATABLE READ` has no fresh snapshot, yet a unique or foreign key must hold against later commits. A row for each locked value would have cost every writer an insert. Instead, `tine_run.latest`
deletes a row of a dummy table: PostgreSQL runs the cascade under the latest snapshot, and a `STABLE` trigger on the child evaluates the query in it. Only these isolation levels pay.

## Cost

Server CPU in µs for one row in its own transaction, at 2215fb4 on PostgreSQL 18, measured as in [row-views.md](row-views.md).

| | Plain | Main | Branch | Branch, through the general view |
|---|---|---|---|---|
| Update by key | 210 | 317 | 966 | 1,111 |
| Insert with a generated key and a foreign key | 264 | 373 | 1,145 | |
| Upsert | 172 | 252 | 1,154 | |

`track_functions` shows no one culprit. Of an update's 470 µs in functions, storing the version took 95, and a dozen others 10 to 45 each. PL/pgSQL compiles each expression that it reaches once in
every transaction, which is the worst case for these. Finding the row without the general view was expected to save a third and saved an eighth. One hand-written statement for each kind of simple
write would be cheaper, but would state every constraint a second time.

## One trigger for a write in place

Most updates and deletes move no key and fire none of the user's triggers. Those now have a single trigger (1282794), built from the same pieces, with only the constraints whose columns the statement assigns. It does not
ask whether the row has changed. It inserts the new version, and the unique index on the versions says so. The fence and the schema are checked by [two sequences](row-views.md#the-gate), where they took two queries.

| Update by key, PostgreSQL 18 | Plain | Main | Branch | Ratio to plain |
|---|---|---|---|---|
| Before both | 110 | 186 | 558–568 | 5.1 |
| With the sequences | 93 | 158 | 418–457 | 4.7 |
| And one trigger | 97 | 164 | 369–391 | 3.9 |

The last two rows ran side by side. The guess had been 2.6. The trigger is still two fifths of the time: the row's locks, checking the token twice, and the insert. Setting up the statement is another sixth.
Inserts, and updates of a unique column, still pay for a search of all three layers for each constraint.

[direct-writes.md](direct-writes.md) takes the trigger away from the commonest updates.

## Bugs found

- `INSERT … ON CONFLICT DO NOTHING` that met a row took no lock, and so never checked the fence. A test that runs every form of statement on a fenced branch found it.
- In a table without a key, `UPDATE … FROM` asked whether a copy of the row was left. After `n = n + 1`, a row that the statement had just written counted as one. It now counts its own removals.
- `RESET ALL` cleared the setting that said deferred checks were waiting.
