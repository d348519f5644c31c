# Seeing each rollout

**Problem.** With a nine-second query running in one fork, nothing said which fork: not the metrics, the log, the status page or the server's `pg_stat_activity`. And a refusal looked to a trainer like the agent's own failure, so a policy was punished for Tine's limits.

## Where the counts live

Only the last of these was built. The others were rejected on reasoning.

| Option | Why not |
|---|---|
| A label for each branch in Prometheus | 20,000 live branches that last minutes, times some twenty series |
| In the branch's shard | A Raft write for reads. Sent in batches, the last batch is lost with the node, so a sum would still need to say that it may be low. |
| In each node's memory, by handle, gathered on request | Chosen |

So the work is in saying when a share is missing. A silent node is easy. A restarted one answers with zeros, and a removed one is not asked at all: both would have given a low figure that looked whole.
Each node therefore notes the manifest's next branch number as it starts, and again when it sees a node leave. Any handle below that has a gap, with no clock involved.
A node that has only just joined gives a gap too, since it cannot tell itself from one whose disk was wiped. A rolling restart thus makes every live episode's verdict `unknown`.

`top` takes every branch's score from every node, and then the winners' details. Asking each node for its own top twenty would miss a branch that is spread over nodes.

An account takes 381 bytes, and 893 with as many refusal codes as it will hold: 38 to 89 MB for 100,000 branches on one node. Scoring those took 275 ms, at a load of 100.

## SQL is counted at the socket

A statement can be answered by a backend, a convoy, a shared commit, a kept answer or a real database, and an error that is queued can be taken back when the statement is repeated. Hooks in each of those would miss some and count others twice.
The socket sees just what the client was told. A refusal is counted before it is written, so a trainer that has seen the error finds it counted.

Timing from the first message to `ReadyForQuery` looks right and is not: a driver that prepares with `Flush` sends no `Sync`, and would seem busy while idle. A pooled session is timed from one read of its client to the next.

The price is that Tine's errors are told from PostgreSQL's by SQLSTATE and wording, which a test holds to a sample of the real errors. A branch can raise a look-alike, but it can as easily cause a true one.

Lock waits are sampled, for statements over half a second old, so quick work costs the server nothing.

## The branch in `pg_stat_activity`

| Option | Why not |
|---|---|
| `application_name` | The client reads it by `SHOW`, `current_setting`, `pg_settings` and `ParameterStatus`, and audit triggers store it. Each would need disguising. It also costs a `SET` whenever a backend changes hands. |
| A role for each branch | Ends the pool |
| A comment on every statement | Ends the sharing of plans between branches |
| A comment until the text has run quickly, and again once it has run slowly | Chosen. About one more parse for each text on a node. |

Its gap is the first slow run of a text that is usually quick. `server_pid` in `usage` and `top` covers that. The comment is at the start because the server cuts the text at 1 kB, so it goes inside the seal, and errors' positions are moved back.
Sealing whatever began with `/*sealed` would have let a client get its own text signed, so the old seal is checked first.

## Cost

`tine bench --mount --rollouts 64 --live 32 --think 300ms --main-rate 200` on 20,000 rows, 2,000 files and 1,000 objects, each run on a new cluster, alternately, at a load of about 100. The first run with usage was also being profiled.

| Servers' CPU for each rollout, ms | 1 | 2 | 3 |
|---|---|---|---|
| With all of this | 876 | 861 | 817 |
| Before | 844 | 877 | 882 |

The runs differ by more than 2% among themselves, so they show only that there is no large cost. In the nodes' profile the new code has 6 samples of 874, or 0.7%. One file request's accounting takes 0.69 µs by itself; a rollout makes about 2,300 calls, so even 2 µs each is 0.5%.
The mount process is not in that table. Its metrics take 128 ns for each of the kernel's requests, measured alone on one thread.
All 34 branches that `top` listed in the middle of a run were clean, with no `retried` refusal either.

## What a second reader found

`clean` stayed true in two kinds of case.

- **What a mount refuses by itself.** A sandbox's mount is local, so an agent that filled its branch got `EDQUOT` and a clean verdict. So would one whose mount gave up after a minute of `busy`. Mounts now report such errnos, at the one place where an error becomes one.
  `ENOTSUP` is left out, since programs probe for features that way. The report goes in the background, because the mount's lock is held; a mount that exits during an outage loses it.
- **SQL errors that no rule matched,** found by listing what Tine raises: several reasons for `40001`, a used-up share of a sequence, an oversized message, and some `42501`. `40001` is now Tine's unless it has PostgreSQL's own words, so a new reason is safe by default.

The label did not show in `current_query()`, `pg_stat_activity`, `pg_prepared_statements` or `pg_cursors`, and errors had the same positions on a text's first and second run.

## Where a node cannot tell

`clean` still stayed true after failures that a node had seen, and could not lay at anyone's door. Dropping a sound episode costs a trainer less than learning from a spoiled one, so each now ends `clean`.

| What the node sees | Now | Not chosen |
|---|---|---|
| A deadlock, a timeout, one of PostgreSQL's limits, `permission denied` | The kind `doubtful` | Finding who held the lock takes a query after the fact, when the lock is gone. Calling them `failure` would hide which counts are certain. |
| A client that it turns away before login | A gap for every branch that existed | Reading the login first would keep a node that has no descriptors, or no quorum, talking to clients that should move on. |
| A session that a relay cut while the node was frozen | The relay resets it, and a reset counts as `doubtful` | A gap after each stall of the node would void the verdicts of branches that had no client there. |

What reaches no node cannot be counted by one, and the manual puts it outside the word's meaning. The test is `TestAClientThatIsCutOffOrTurnedAwayLeavesNoCleanBranch`.

## Restarts that leave no gap

That made one deploy void the verdict of every live rollout: none of six stayed clean through one orderly restart.

| Option | Against it |
|---|---|
| A stopping node writes its counts to its disk | There is a gap while it is down, and in a rolling restart one always is. A disk that is put back brings old counts that look whole. |
| It gives them to a peer, and takes them back when it starts | If it cannot reach that peer, and later dies, the peer still vouches for it. |
| The counts go into the manifest | Every node keeps them, and discards must trim them. |
| **A peer adds them to its own, and the manifest says whose books are open** | Kept. It costs one entry at each start and stop. A new node leaves no gap either, since the manifest knows that it is new. |

A sum asks only the nodes whose books are open, and begins again if the manifest has changed any meanwhile. The peer tells the manifest, since a node that has been removed cannot.
`TestCountsOutlastARollingRestart` asks without pause while each node stops.

**SQL sessions still end.** TLS runs from the client to the door, and the relay reads none of it, so nothing can carry a session to another node. The relay would have to end TLS, and speak the protocol.
