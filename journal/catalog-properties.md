# Which properties of a table a fork honours

## The problem

A branch writes through generated triggers, which know only what a table's description says. Whatever `describe.sql` did not mention was
ignored, with no error: a disabled foreign key still cascaded, a view's or a partition's own default was lost, forced row security did nothing. Each was
found by comparing a fork with the plain table, one at a time, so there was no reason to think that the last had been found.

## Options

| Option | Verdict |
|---|---|
| Go on adding properties as they are reported | Never ends, and each release of PostgreSQL adds more |
| Refuse any table whose catalog rows differ from a fresh copy made from its description | Needs a scratch database for each of main's DDL statements, and refuses harmless things such as statistics targets |
| List every column of the catalogs, class each, and have a test compare the list with the server | Chosen |

[properties.txt](../test/sql/testdata/properties.txt) classes the columns of 17 catalogs as honoured, refused or irrelevant. A line of the first two classes names the script that
compares it with PostgreSQL. The test proves only that somebody has thought about each column. It does not list a column's values, so a new `contype` would pass it.

## What the walk found

Beyond the reported faults:

| Column | Was wrong | Now |
|---|---|---|
| `tgenabled` of a partition's copy | The parent's state held everywhere | A `Switch` for each copy that differs |
| `conppeqop`, `conffeqop` | A bare `=`, which depends on the search path | The parent index's operator |
| `confrelid` | A key to an extension's table was not checked | Refused, if the write gives it a value |
| `pg_rewrite` | A cascade skipped the child's rules | Refused |
| `conperiod` | `WITHOUT OVERLAPS` took empty ranges, and counted as unique for `ON CONFLICT` | Honoured; a foreign key with `PERIOD` is refused |
| `convalidated` | An unproven `NOT NULL` could make a nullable column the key | Not a key |
| `indclass` | Any class with an equality could make a key, though the side tables use the type's own | Only a class with the type's own equality. Others are searched with a cast |
| `adbin` of a partition | Its own generation expression was ignored | Honoured |

PostgreSQL's regression suite added `security_barrier`, `tableoid` in a trigger's `WHEN` and in a check, and virtual columns in a trigger's rows.

## Forced row security

A branch's role stands for every owner, so only forced policies could bind it. Ignoring them matches a superuser on main, but an application that relies on them would
read other tenants' rows. Applying them needs their conditions ordered before the user's, on each of five commands. Such a table is refused instead. Foreign keys still search it, as PostgreSQL's do.

## Disabling triggers

A fixture loader disables and enables all the triggers of every table. Only a superuser can do that to a foreign key, and a scratch database's role is none, so these statements
edit the description directly. 200 of them on 100 tables took 1.4 to 1.8 s, against 8.5 s through a scratch database for `DISABLE TRIGGER USER`: one run each, side by side, on a machine with four times more
work than cores. Each is still a generation.

The real `session_replication_role` would silence Tine's own `INSTEAD OF` triggers, and writes would vanish. A view's trigger cannot be made `ENABLE ALWAYS` except by updating
`pg_trigger`. So a branch has a custom setting in its place. A foreign key consults it only once its check has failed, so the usual write pays nothing.

## Triggers in C

Most of those that come with PostgreSQL are a line of PL/pgSQL. `tsvector_update_trigger` is not. Joining the columns with a space lets a tag that opens in one close in the next, and
concatenating vectors forgets trailing stop words. So the real function runs, on an empty table whose next trigger takes the row away.

## Statement triggers

A cascade is a statement for each parent, yet PostgreSQL fires the child's statement triggers once. Tine now queues them as events, each outdating the last. To tell a statement from one that
its expressions call, at the same trigger depth, a `STABLE` trigger asks which events its snapshot already sees. A `BEFORE` trigger on every write would have done too, at a cost to all of them.

If a statement writes a table directly, and also by a cascade from a `WITH` query that nothing reads, PostgreSQL fires its triggers twice and Tine would once. That is refused.

## Values as text

Queued events, added columns and rows without a key were printed and read back under the session's settings. `extra_float_digits = 0` made two rows one, and `array_nulls = off` made a null a word.
Text is now made and read only by two functions with `SET` clauses. Rows without a key are compared by `record_send`, which is also quicker than printing them: counting 200,000 with one removed took
205 to 303 ms, against 300 to 344.

The first attempt broke `SERIALIZABLE`, which recognised a constraint's search by how its text began.
