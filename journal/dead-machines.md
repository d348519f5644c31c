# Stock clients and a machine that dies

## Problem

A machine that dies closes no connection. With only what `tine env` printed, psql and the S3 SDK still hung three minutes after their node was destroyed,
and in a run on 48 machines 4.2% of the rollouts failed that way. The docs told users to set a timeout, but an agent's commands are not the user's to configure.

## Options

Three nodes with their stand-ins on three machines, PostgreSQL on a fourth, and the clients on a fifth. Each option had 24 forks. In each fork one long-lived psql
inserted and counted, and curl put and got an object, with up to five tries. One node's machine was destroyed. One run, all options at once; a client counts as hung if it still waited 55 s later.

| The environment names | psql hung | curl hung | Longest wait of the rest | Wrong answers |
|---|---|---|---|---|
| The nearest door, as before | 8 of 24 | 8 of 24 | | 0 |
| Every node in `PGHOST`, and `PGCONNECT_TIMEOUT=2` | 8 of 24 | 8 of 24 | | 0 |
| **A relay on the client's machine** (kept) | **0** | **0** | 4.5 s; 3.1 s | 0 |

The second option needed no code: it is `tine env --doors direct` with those two variables changed. It was expected to save psql at least, and saved nothing. A list of hosts helps a *new* connection,
but these clients were waiting on an open one, and libpq has no variable for `tcp_user_timeout` or keepalives. It also breaks node-postgres and JDBC, which take one host from the environment, and S3 has no such list.

A virtual address that moves between machines was not tried. It needs the network's help, and does not end the connections that hang.

## What the relay costs

135 to 145 µs of CPU on the client's machine for each query, in three runs of pgbench with eight connections, and no latency that could be told from noise at 4 ms a query. For a standard rollout that would be about 180 ms.
`tine bench` dials the doors itself, with a timeout, so its figures do not include this. Nodes on loopback get no relay by default: a process that dies there has its connections closed by the kernel.

The other price is that the environment is good only on the machine that printed it.

## Details that mattered

- A frozen process's kernel still accepts connections and acknowledges bytes, so TCP's own timeouts do not see it. The relay asks each door a question that only its process can answer.
- It cuts connections only when another door does answer, or after 30 s. Otherwise an overloaded cluster would lose every session at once.
- A certificate names the node, not 127.0.0.1, so the relay ends TLS and the client speaks plain text on loopback.
- It never repeats a request. Whether a commit took effect is the client's to find out, as after any broken connection.

## Leaving sooner

The relay waited three seconds for a probe, and only then asked the other doors. It now uses the judge that Tine's own clients do, with a second's grace unless the door hangs up.
A node that hears no other hangs up after two seconds, where it took four to find that no quorum answered. These are the worst waits through the relay, in seconds, in two runs of three minutes
with one seed, at a load of over 100. Each fault came two or three times.

| Objects; rows | With the judge | And hanging up sooner, with no grace for that |
|---|---|---|
| Frozen or paused | 2.7; 2.1 | 2.4; 1.8 |
| Parted from every server | 6.0; 5.3 | 2.2; 0.4 |
| Partitioned | 6.3; 6.4 | 2.8; **10.4** |
| Without the database | 0.6; 6.4 | 0.7; 5.5 |

The 10.4 s was not traced. It matches the ten seconds after which the database frees a silent node's locks.

One second of grace was too little. On a machine at a load of over 150, `TestEnvStartsTheRelay` lost its session to a node that was only slow. The grace is now two seconds, which adds one to the first row.
