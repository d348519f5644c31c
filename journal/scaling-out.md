# Forty-eight machines

## The problem

With one database, four times the nodes served twice the rollouts, and that server was the busiest thing left. [Row hosts](row-hosts.md)
were meant to lift the limit. Thirty-two nodes and three hosts on one machine ran the benchmark without a fault, and showed none of
what follows. [The figures of 0.2.0](figures-of-0.2.0.md#several-machines) have the layout and the final figures.

## What each run found

| Run | Rollouts an hour | Seen | Cause |
|---|---|---|---|
| 3 machines, `aeb9900` | 26,000 | Nothing amiss | |
| 48, `aeb9900` | About 150,000 | Each host held 407 connections for upkeep and 114 cold ones for branches. An idle machine used 0.8 of a core. | Every node looked after every host. Each now has one steward, which also gets its SQL. |
| | | Most groups of the second wave waited to start. | Probably that a pull searched all of main's history, which was fixed in `6bec680`. |
| 48, `c3d6617` | About 170,000, until the clients died | Clients passed 32 GB within three minutes. | The Go client kept a file cache for each *list* of doors. Three nodes have one list, and 48 have many. |
| 48, `31b095a` and that fix | 225,000 | | |
| The same with 20,064 live, and one machine destroyed | 214,000 | 852 rollouts failed, and none had retried. | A dead machine closes no connection, so pgx and the AWS SDK waited out the benchmark's two minutes. |
| 12 and one destroyed, with a TCP timeout of 3 s in those clients | 59,000 | None failed. | |

The 852 are what a user with stock settings would get, so [operating](../docs/operating.md#when-something-fails) now says to set a timeout. The history
checker had not shown it, since all its clients give up after some seconds. The larger run was not repeated with the timeout.

The first two figures for 48 are read off progress lines, since neither run finished. In the first, a second benchmark was started by mistake while it
still ran. Both then drove the same tracks of main, and from that moment each reported mismatches, as did a later run on that data. None had come in the three minutes before, and
none came in the later runs on new data.

A fourth bug came from a soak and not from size. Tables that were loaded *after* a host had joined reached it in quadratic time: seven minutes for
200,000 rows (`1eba98d`). Every other run had loaded first.

## What is left

A machine serves 7,700 rollouts an hour among 3, 5,900 among 12 and 4,700 among 48. The samples do not say why. At every size the machines were
about four fifths busy, with much the same split between processes, and main's server had time to spare. Three causes are likely, and were not told apart:

- A blob's three stand-ins and a shard's three copies are drawn from more machines, so fewer writes share a message or a sync.
- Each host's caches are warmed by as many rollouts as before, but a run ends with its slowest machine and its queue of merges.
- The virtual machines shared their hosts with more of each other.

Merges are the clearest limit. They take turns, and each has some tens of round trips of at least 2 ms between busy machines. The runs at 48 landed about 3,000 an hour,
which is the target's rate with nothing to spare, so a wave of them queued for tens of seconds. Landing several in one transaction would lift that, and was not built.

## With mounts

Every run above read files through the Go client. The first with mounts had 20,096 rollouts on seven machines of eight cores, at 0.3.0, and offered about half as much again as they could serve.
It did not slow down: it stopped. After six minutes an eighth had failed and almost none had ended. [Overload](overload.md) has the nodes' part. The clients' part was that each call which took half a second
probed up to three doors, every second, by a read that went through the shard's leader. One leader had 29,000 such reads waiting. Slow calls now share a probe, and make none while commits get through.
The benchmark also sent every mount to main's three doors, which [hid another fault](mount-cpu.md#a-cache-that-suits-the-machine).

That run was not repeated at its size on separate machines. One machine with six nodes then took 18,972 mounts, saturated, and kept answering.
Three and twelve machines with mounts served 26,902 and 84,619 rollouts an hour, which is 3.15 times. Of two of the twelve that were sampled, one was 89% busy and the other 53%, so uneven load is now a fourth likely cause.
