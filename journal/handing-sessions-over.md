# Handing SQL sessions over

## The problem

A node that stopped ended its SQL sessions with `57P01`. So a rolling restart gave every rollout an error and spoiled its `clean` verdict, though counts of usage were already handed over.

## Options

| Option | Verdict |
|---|---|
| Drain for a rollout's lifetime first | What the manual said. That is hours for each node. |
| Pass the socket to the next process | It helps only a restart on the same machine, the client waits for all of it, and TLS has state that Go does not give out. |
| The old door forwards to a new one | The old door is the one that is leaving. |
| The relay records the session and replays it | It would need the password, and would have to read every statement. A setting can be changed inside a function. |
| **The door packs the session, and the relay carries that** | Chosen. To share backends, the door already keeps all of a portable session. |

Only the last was built. Package `door/sql/handover` has the five steps. A session in a real database first [leaves its backend](sealed-databases.md), and then goes in the same way.

**Bytes in flight.** A client may send just as the door decides. The relay could keep what it has sent until the door has counted it, but that is a buffer for each of tens of thousands of connections.
So the relay closes its half, and the door returns whatever it has not run. The usual path pays a lock for each write, and a look at each message's header.

**The hello** is a request for GSS encryption with a word after it. The relay outlives upgrades, so it meets older doors. Those refuse an unknown request code, and answer a `_pq_.` option with a message that would reach the client.
They all decline GSS with one byte. It is sent with the client's first bytes, so it costs no round trip.

**The ticket** is signed with the cluster's secret and the branch's. So it cannot carry a setting that a login may not have, ends with the credentials, and needs no clock. A rollout can get one by posing as a relay, and gains a login that it had already.

**Stopping.** The node first stands aside, so nobody sends sessions back, but it goes on answering: a relay cuts the connections of a door that hangs up on its probes.
It waits a minute at most, since a quarter of fair rollouts think with a write open. It does not wait for sessions that can never go, nor when no other node serves.

## Checked

`TestNoRelayedSessionNoticesARollingUpgradeOrARemoval` replaces three nodes with a build whose SQL functions all differ, adds a fourth, drains one and removes one.
Beside that, three clients write to a table with no key in pipelines of up to 600 kB, and tolerate no error. No latency was measured.

An independent test (a model's) compared sessions that were handed over with twins that stayed, in 37 states, on main, in a fork and in a real database. Each either answered as its twin or was ended with `57P01`.

## Not built

| | Why, and what to try |
|---|---|
| `LISTEN` and advisory locks | A notification could fall between two keepers, or a rival take the lock. The new keeper would have to take over before the old lets go. |
| Staying the sole writer | The new door is a second writer, so the branch loses its kept answers. The ticket could carry a last word from the old door, on which the shard would pass the claim. |
| Following a relocation | A session whose branch moves stays at its door, which is cold with the new host. It could be handed to that host's door. |
| S3 connections | They are closed when idle, and SDKs retry. A request that lasts over 1.5 s is still cut. |

## Counts that were added twice

`TestCountsOutlastARollingRestart` failed once on a loaded machine, without saying what it had read. By reading, a sum could hear the leaving node just before it closed its books, and its heir just after it had taken them, while the manifest had yet to be told.
An heir now says that it is inheriting, and the sum begins again. That race was not reproduced.
