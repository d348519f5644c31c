# A main with no superuser and no prepared transactions

Most databases worth forking are at a service, which gives no superuser. Tine needed one in about twenty places. Most serve forks: scratch
databases, the walls around a branch's role, the planner's statistics.

| Design | Why not, or why |
|---|---|
| Forks on the managed server | Every one of those needs must be met another way, and untrusted rollouts would load production. |
| Logical decoding in place of triggers | DDL still needs event triggers, slots die at a failover before PostgreSQL 17, and merges find races in main's history. |
| **Triggers, history and merges on main; forks on row hosts** | Hosts and merges are unchanged. What is left is the table below. |

## Merges with no prepared transaction

`max_prepared_transactions` is 0 by default, needs a restart, and some services do not offer it. So the coordinator
holds the merge's transaction open, and commits after the verdict. The manifest could already withdraw a verdict whose
transaction was rolled back. What was needed is a way for every node to agree on whether it was.

| Way | Why not, or why |
|---|---|
| End the backend, wait for its lock, and ask `pg_xact_status` | The first prototype. An id that no standby has heard of is given out again after a failover, and then "committed" is a stranger's answer: the files would be shown without the rows. Ending a backend that waits for its standby also shows rows that a failover can take back. |
| The merge writes a row while it stages; end the backend, and look for the row | Right after a failover, but it still ends a commit that waits. Looking first at `pg_stat_activity` leaves a race. |
| **Both sides insert one key: the coordinator "landed", with its `COMMIT`, and anyone else "not landed"** | The unique index is the arbiter. A commit that has begun is waited for, and one that has not can no longer succeed, so its backend is safe to end. The asker's own commit carries the answer to a standby. |

The verdict records which form the merge took, since a failover can change the setting. Prepared transactions stay where the
server has them: their ids are in the replicated log, and another node can finish them. With a held one, the death of the coordinator
after the verdict costs a retry. Each held merge also costs a new connection, because a commit keeps session state that `PREPARE` refuses.

## What replaced each write to the catalogs

| Need | With a superuser | Without |
|---|---|---|
| A rehearsal of DDL must not trip over Tine's objects | Deletes their rows of `pg_depend` | Drops them, in the rehearsal that is rolled back. Dropping all for each `DROP FUNCTION` would lock every history, so it first drops only the named tables' views, and the rest if that try fails. |
| Spelling the copies of types | Updates `typnamespace`, and rolls back | `SET SCHEMA`, and rolls back |
| Attaching a partition that has rows | Writes the rows afresh, with the table's triggers and rules hidden | Only records them. They were written afresh because forks skip the history for an old row, and no fork reads here. Copying the whole table to new side tables was the first plan, and is needless. |
| A ledger's new column | Writes `attmissingval` | Adds the column with that default |
| `TRUNCATE` of a large table | Trades its files | Copies it |
| Keeping the planner out of a function's body | `proconfig = '{NULL}'` | Refuses, and asks for a `SET` clause |
| OIDs for forks | `pg_nextoid` | `lo_create`, rolled back. Each leaves a dead row. |
| Telling a promotion from a recovery to an earlier point | Reads the timeline's history file | Every commit has a witness. A service may have standbys that `synchronous_standby_names` does not show, and each failover would otherwise wait for an operator. |

## Forks' rows on main

A merge, a dry run or a diff copies a fork's versions to main's server, which must not pass them on.

| Way | Why not, or why |
|---|---|
| Delete them after the merge | A stream has them by then, and so has a dump that was running. |
| Copy them inside the merge's transaction, and delete them before it commits | Decoding still sends both writes, and much of a merge reads outside that transaction. |
| Row security | `pg_dump` fails, or sees everything. |
| **Unlogged tables that are members of an extension** | Unlogged keeps them from every stream, and membership from `pg_dump`. Both are supported DDL, and a database's owner owns a trusted extension that it creates. |

The price is that a failover empties the mirrors, and an empty mirror looks like a fork that wrote nothing: the merge would land its files with no rows.
So nodes remember no mirror of such a main, `tine.mirrors` is unlogged too, and a merge or diff that spans a restart is tried again.
Hiding the rest of Tine the same way does not work. A trigger cannot be a member, so its function and history must be in the dump, and a cascade into a member view would drop the whole extension.

## Code that a merge brings

With a superuser, a merge revokes the built-in functions that no rollback undoes, and runs the source's code as a role made for it. Here that `REVOKE` only warns. A role with no rights
would stop `setval`, signals and slots, but not `pg_logical_emit_message`, by which a dry run could write to main's stream. So such a merge is refused at the moment it would run that code.
The first rule was the one that decides when to confine, which can afford to be wide. As a refusal it caught every `ALTER TABLE` beside a new view, and every new column of a table that has a domain.
Now only expressions that the source adds count, and a statement passes if neither it nor its tables can call anything.

## Testing it

Stock PostgreSQL lets only a superuser make event triggers. Installing as one and then demoting the role would leave `attach` untested, and a library that patches the server needs a compiler wherever
`tine dev` runs. So the stand-in lends that one right, to the one function in which Tine uses it. The stock grant of `session_replication_role` is wider than a service's, which may allow only a plain `SET`, so Tine uses only that.

| Run | Result |
|---|---|
| `test/managed`, on PostgreSQL 18; all but its deaths and pauses of the coordinator, on 15 | Pass |
| The test of a failover that empties the mirror, with the check for a restart taken out | Fails: one file, one object and no rows land. Its first form often passed, because its own repeat of the call copied the mirror again. |
| For 0.6.1, the 389 cases of `test/bugs/{merges,migrations}` that are not open and need no earlier release, with `--managed` added | 376 pass. Four print a documented refusal: three of code, and one of a `regclass` on a row host. Four more stop at a merge that runs a function of the user's, and do not print why. Three need a superuser to set up, one has no row host, and one lacked the Python client. |
| 227 cases of `test/bugs/{merges,migrations,main}`, unchanged, under `--managed` | 212 pass. Ten meet a documented refusal: five bring code, four index another role's SQL function, and one has deferred checks pending. Three need a superuser to set up, and one wants a dump without Tine. One, of a `regproc` column, timed out; such columns have since been refused, and the case is gone. |
| `test/promises --managed --hosts 1`, four minutes, twelve faults of nodes and primaries | All promises held |
| One script of merges and type changes, with Supabase's `supautils` library in place of the stand-in's loan | Passes. That is not the service. |

## What is left

A service may fire no event trigger for its own roles. The audit then adopts the change, and if a history has a gap, the forks from before it refuse that table.
A table of a role whose rights the login cannot get keeps Tine from attaching, since no table can be left out.

## A second reading

About ninety small migrations were dry-run against a sequence that the fork's code would set. Domains, operators, casts and policies that could carry code are refused in the fork, and main evaluates
neither a new column's default nor a `USING`. One way was open, with a superuser too: [a trigger's condition](bugs/a-triggers-condition-ran-unconfined.md). A function that an earlier merge has landed
does run as the table's owner in a later one. It is main's by then, and the manual now says so.

The refusal was also too wide: 16 of 31 migrations in the style of Django and Rails met it. Names were read from the text, literals included, so `'example.com'` passed for a function. `now()`, an extension's
type or operator class, `SET DEFAULT` and the `TRUNCATE` before a rewritten table's rows all counted as code too. Those now pass. A filled materialized view, and a new table whose default calls a new function, are still refused.

The commit protocol showed no window. A verdict withdrawn from a merge with `--combine`, a choice and an index built ahead leaves no row, file, index, log entry or choice, and neither does one withdrawn from its revert.
A physical backup restores, though it lacks the mirrors. The dry run hid a table's need for `BYPASSRLS` behind its need for the owner's rights, and now lists both.
