# Composing for forks that are minutes old

## The problem

A run on 28 servers had 21,000 fair rollouts that each lived six minutes, ten million rows, and a main that changed 2,000 rows a second. A node [composed](composed-answers.md) 57% of queries
for four minutes, and then 3%. Its sessions then queued for backends. Every earlier benchmark had rollouts of ten seconds.

There were two causes, found by reading the code against those figures.

- The door logs every row in which two cuts of main differ, at about 650 bytes for a row that changes once. When the log passed a quarter of the room, its older half went, and a cut beneath that floor was never served again.
  By arithmetic six minutes need 200 MB, and the log had 30.
- A read that met the floor added to its statement's debt, which all branches share. So the old branches stopped composing for the young ones too.

## Options

| | |
|---|---|
| Keep only a mark for each old change, and serve an old cut from the pages that have none | Not built. Readers and main favour the same keys. With Zipf keys, those that change in six minutes get 58% of reads, and the rest mostly need a fetch anyway. |
| Give an old family pages of its own | Not built. Sixteen siblings repeat under half of their probes, so it would fetch more often than it answered. Kept answers already have those repeats. |
| A fixed table of hashed marks | Not built. At 4 MB a table, one probe in seven of an old cut would collide, and a join makes five. |
| **Forget the rows that lie in no fetched page, and leave each of their pages a note** | Built. By arithmetic three quarters of the log is such rows, and a note costs 40 bytes. |

A page with a note may be fetched by, and serves, only cuts from that epoch on. Nothing else changes: the rows that are read keep all their states. The log may now take half of the room,
and pages go before it does, since a page can be fetched again. A read that meets the floor or a note owes nothing.

The first version worked out a row's pages from its states. The model test failed at once: a page goes on listing a row whose state there has been trimmed, to hide the stale copy that it holds.
So each row now keeps the list of its pages.

## Results

Two one-node clusters ran side by side on four busy cores, once. They had a million rows, a fifth of the default memory, 2,000 changes a second on main, and 128 standard rollouts' rows, each over 100 s.

| For a rollout | Before | After |
|---|---|---|
| Reads composed, of 1,000 | 305 | 621 |
| Reads answered at the door | 466 | 725 |
| Fetches | 154 | 307 |
| CPU of branches' backends and fetches, ms | 405 | 344 |
| CPU of the node, ms | 334 | 341 |

The run on 28 servers has not been repeated.

## What limits it

- A key that main changes between every two cuts costs a state for each. By arithmetic that is 16 MB a table for six minutes, so at default memory the floor rises again after about seven.
- A table that is small enough to be held whole forgets nothing.
- Two cuts that differ by over 32,768 rows of a table cannot be joined, so a copy starts again after a pause of a minute or so in forks.

## One budget for all servers

Each database server's cache had an eighth of the node's memory. On 20 servers that was harmless until one was lost, and every door came to serve many hosts. Heaps reached their limit, the collector took 42% of the nodes' CPU, and composed reads fell from 62% to 18%.
The caches now divide one eighth, by the branches that each has lately had open. Equal parts would starve the usual door, which serves one host. That run has not been repeated. The room for prepared statements is still for each server.
