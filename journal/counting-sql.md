# Counting what the SQL door refuses or answers differently

**Problem.** An independent trial (a model's) typed 103 commands as an agent would. Twenty differed from PostgreSQL while `usage` said clean. `EXPLAIN` named an index that the fork had dropped, and missed one that it had added. Extensions, roles, policies and `REINDEX` all had the code `R129`.

## Errors

The door already saw every error at the client's socket, and knew Tine's by a list of SQLSTATEs and wordings. Nothing held that list to the source.

| Option | Verdict |
|---|---|
| Count whatever the door itself raises | No. It raises about a hundred of PostgreSQL's own errors, such as a missing table, and many refusals are raised in SQL. |
| Mark each refusal where it is raised | No. Some pass through a function's copy as mere text. |
| Keep the list, and test it against every `Errorf` and `RAISE` | Chosen. An error that is neither counted nor listed as PostgreSQL's fails `TestEveryErrorOfTinesIsCounted`. |

Reading the source so found writes to a snapshot, a database made in a pipeline, and a node that answers too late. The scan for codes had also missed all of package `ddl`, whose helper has another name: that was most of `R129`.

A handler cannot catch `0A000`, but could catch `42501` or a sequence's share. Each handler now tests its SQLSTATE, and tells the door of any but the common classes.

To count a login with a branch's user and a wrong password was tried, and taken out: users are numbered, so any rollout could spoil its siblings. One with another user's name cannot be tied to a branch. To try its proof against each branch's secret would cost a key derivation for each.

## Differences

They are found while translating, so a run pays one test of a slice's length. A view or function is translated once for all branches, so its differences travel with its `Needs` to every statement that uses it, through triggers too.
A flag for the whole schema was simpler, but one function that reads a size would have spoiled every write.

`ANALYZE`, `current_user`, and `reltuples` in pg_dump's and JDBC's queries are left out. Migrations and drivers use them on every run.

## EXPLAIN

The plan is over main's table as it is now. So it is compared with main's present catalog, and not the cut's: an index that main has added since would mislead too. A row host's copies have generated names, so there every table is refused.

**Left.** A function's copy with a static `EXPLAIN` is judged when it is made, and not again when main changes. A real database's handlers are PostgreSQL's own, and tell the door nothing.
