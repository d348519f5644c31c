# Failover for the database stand-in

## The problem

Test clusters must survive the loss of the PostgreSQL primary, disk included, with no acknowledged commit lost, no stale read, and an answer within 15 s.
Test machines have stock PostgreSQL and the `tine` binary.

## Options

| Option | Against it |
|---|---|
| Patroni | Its manual gives 20 s as the least `ttl`, the wait before a silent leader is replaced. It needs Python packages and a store such as etcd on every machine. It fences by stopping the server, which a paused machine does only after it wakes. |
| pg_auto_failover | A server extension, and a monitor that is one more database. |
| A keeper beside each server, on Tine's own Raft host | About 900 lines of our own |

Neither tool was run: the first misses the target by its own limits, and the second is not stock. Tine itself knows nothing of the keeper, and follows it as it would either.

## The design

The keepers agree on one record: the epoch, the primary, and the *holders*, the copies that may acknowledge its commits. A standby becomes a holder only once it has
all earlier log, and only holders are named in `synchronous_standby_names`. So any set of all the holders but one has every acknowledged
commit, and is on one timeline. An election compares log positions and nothing else.

The servers have no ports. Everything passes through the keeper, which gives two fences that PostgreSQL lacks:

- A standby's keeper cuts its relay before it reports its position, so the old primary can get no more acknowledgements.
- The primary's keeper passes on an answer only if its 4 s lease still held after the server gave it. Killing the server when the lease
  runs out is not enough: after a pause, the server can answer a waiting query before the keeper runs.

A server always starts as a standby. A primary that resumed after a crash would show commits that no standby has, and a failover could then take them back
from someone who had read them. Clients are let in only once a standby has everything.

Lease renewals are Raft writes, two a second. So a directory restored from an older copy is behind its peers' marks ([lost-disks.md](lost-disks.md)), and its
data stops counting as a holder.

A copy that has diverged is replaced with `pg_basebackup`. `pg_rewind` would be faster for a large database, and needs a clean shutdown, retained log and hint logging.
One path that always works was preferred for a stand-in.

## Tine's side

A URL with several hosts is not enough. A silent primary closes no connection, so pooled ones hang, and each new one waits out a timeout on the first host.
`rows/primary` pings the primary twice a second. Once another server is found to be the primary, it cuts every connection to the rest.

## Figures

Single runs on a loaded machine. The first three are from `TestFailoverKeepsEveryAcknowledgedCommit`, on PostgreSQL 15 and 18, and are the time until 20 more commits.

| Fault | Seconds |
|---|---|
| The primary's server is killed | 1.1, 1.1 |
| The primary is cut off | 5.7, 5.9 |
| Its disk is lost while one standby is behind | 6.0, 5.6 |
| Its keeper is paused: the longest whole rollout through Tine (`test/operate`) | 7.7 |

The fence has a price. Relaying costs the keeper 110 to 120 µs of CPU for each query (`pgbench -S -M prepared -c 8`, two runs of 80,000, on an overloaded
machine), which is why `tine dev` runs a single server unless it is given `--failover`.

## A row host's primary at peak

On twelve machines, rows once waited 34 s for a row host. That was not reproduced on one. Here the primary's keeper was frozen, and a write of a fork's was timed:

| Load on the cluster | Machine's load | Wait, s |
|---|---|---|
| Four bulk writers | 80 to 110 | 7.2, 7.1, 7.1 |
| 48 writers on four cores, and the host's steward frozen too | 130 to 150 | 7.8, 8.4 |
| `tine bench` with 192 live, and the steward killed | 165 | 12.3, 9.3; the benchmark's longest, 13.0 and 13.6 |

The 12.3 s were 5.1 to depose, 1.2 to elect, 4.0 to promote, 1.4 to enlist the standby and 0.6 in Tine. Two guesses were wrong here: no standby had log to replay, and none was copied afresh.
The promotion spent 2.5 s between the end of redo and the new timeline. There PostgreSQL resets the unlogged relations, of which the host had 36, and syncs them one after another. So I infer that a failover's time follows the latency of a busy disk. That was not traced.

Tine's own part was up to 2 s: a node asked all three servers at once, and then waited out the dead one before it asked the others again. One log shows 1.4 s lost so. It now asks them four times a second.
The keeper logs how long promotion and enlisting took, so the next run on real machines will say where the time goes. A shorter lease would depose slow primaries, and was not tried.
