# SQL pooling: lend a connection for one transaction, and ask it what changed

## The problem

The target is 40,000 mostly idle SQL connections. PostgreSQL serves a few hundred. A pooler in
transaction mode closes that gap, but breaks `SET`, temporary tables, advisory locks and `LISTEN`,
which migration tools and test suites all use. Here it would also carry them into another branch.

## The design

One goroutine runs each client, and writes straight to the backend that it holds. A statement costs one
write in each direction. Rows are copied without being decoded.

The door does not try to work out from the text what a statement did to the session. A small lexer says
only whether it may have done anything, and if so one query asks the backend. Settings are replayed on
the next backend. Anything else pins this one, until the same query finds it gone. (Listeners and locks [no longer do](resting-sessions.md).)

Prepared statements are keyed by the rewritten text, which names no branch, so one plan on each backend
serves all of them.

An existing pooler in front of the door was not tried. The door must see each statement to rewrite it,
and must repeat one that loses a race, so that would only add a hop.

## Measurements

All on a 32-core virtual machine with a load average of 12 to 290 from other work.

| | |
|---|---|
| Memory for each idle client that has run a prepared statement, with the socket's other end (5,000 clients, each on its own fork) | 9.0 kB |
| Prepared read by key, 8 clients: plain, and main through the door | 64,000 and 29,000 a second |
| The door's share of a node's CPU under `tine bench`, without the Go scheduler | 19% |
| Of that, `write` calls | 49% |

The cost is waking the process at the other end of a socket, which [convoys](convoys.md) share. Little is left to gain in the door's own
code, so the work went into round trips:

- Parse, Describe and Sync each went to the database, and the first two also asked for the branch's schema
  generation. They are now one call, and the description comes from the door's cache: one round trip
  where there were up to five.
- A session learns of another's DDL when its first statement fails, so that statement must be repeatable.
  A savepoint would do, at the price of a subtransaction in every transaction. The door instead rolls back
  and sends the same `BEGIN` again.

## Runaway branches

The pool's fairness rule kept connections free for neighbours, but let one branch run an endless query on
two thirds of them. So a branch may run only four statements at once. Counting every statement would
deadlock a client whose waiting statements wait for its next one, so the door asks the server which are
blocked, and leaves those out.

`BenchmarkNeighbour` times one branch while a sibling runs away on 100 connections. p99 in ms, for each run:

| The sibling | 32 cores | Everything on 2 cores |
|---|---|---|
| is idle | 4.6, 2.8 | 6.7, 5.7, 4.8 |
| runs endless queries | 1.9, 3.2 | 15.1, 8.7, 12.3 |
| rewrites a table without end | 2.4, 2.2 | 19.4, 17.1, 18.9 |
| floods reads by key | 2.1, 2.6 | 21.9, 19.2, 16.2 |
| holds transactions open | 1.9, 2.0 | 4.1, 5.4, 5.5 |

The goal of 2× holds when the database has cores to spare. When four statements fill them all, the cost is
2 to 3.5×. A lower default would make a branch's short statements wait behind its own long one.

The first version counted a statement only once it had been sent. On 2 cores, opening a connection took
long enough for the lease to look idle, more were admitted, and the neighbour's p99 reached 103 ms. The
32-core column predates that fix. One gap remains: the limit applies when a transaction starts, so a branch
that opens many, waits, and then runs a long statement in each is bounded only by its share of the pool.

## A burst on a cold pool

Each lease that found no idle backend opened one, and since that takes long enough to count as a stall, more leases followed. A pool now opens two at a time, and the others take whichever comes back first.
`tine bench forks --count 200 --over 120ms --main-rate 0 --ready`, each run on a new cluster on six busy cores:

| | Ready p99, ms | PostgreSQL's CPU for each, ms |
|---|---|---|
| Before | 659–995 | 5.8–8.9 |
| Sessions wait for the first to translate a new statement (117f2ed, removed) | 750–897 | 6.4–7.6 |
| Before, in the next round | 725–745 | 6.0–6.4 |
| Two dials at a time | 569–619 | 4.8–5.2 |

## Floods

4,000 clients with one 256 kB message each took a node to twice its memory budget, because each read its message and then waited for a backend. A budget of bytes would have needed its own
fairness between branches, and could deadlock with open transactions. Instead a session takes its backend before it reads more than 4 kB. The same flood then peaked at 481 MiB of 512.

## What the tests found

The protocol test holds seeded random conversations with PostgreSQL and with the door, and compares each message.

- A syntax error late in a query of several statements did not stop the earlier ones, so
  `INSERT ...; COMMIT; SELEC` committed. The whole text is now checked first.
- After a failed pipeline the door undid its bookkeeping in the order of the messages. Parse followed by
  Close then brought back a statement that had never been prepared.
- A `BEGIN` of the door's that the server had skipped still counted, and the door rolled back the client's own transaction.
- The door's statements shared a cache key with the client's, and a prepared `BEGIN` could fail with "cached
  plan must not change result type".

Scripts and stock clients found three more. A statement pipelined ahead of `VACUUM` put it in a transaction.
A serialization failure in the check before `COMMIT` left the transaction open. And node-postgres lost a
named statement whose first run had been repeated.

`currval` cannot be read back or set, so it failed whenever another client had written on the same backend.
In a branch, `nextval` now also records its value in a setting, which the door carries. Main's SQL is not
rewritten, so there it can still fail, with a hint.
