# Resting between requests

## Problem

A node's profile has no peak, and probes say that a request costs three to four times as much alone as in a run of others: 161 against 41 µs for an HTTP `GET`.
At 100,000 rollouts an hour a node sleeps about once for each request. The guess was that a busy server could nap for a fraction of a millisecond in place of waiting on its sockets,
as a network card holds back its interrupts. Senders would then wake nobody, and each turn would serve several requests with warm caches.

## What was tried

One goroutine for each processor lets all others run, naps in a raw `nanosleep` that keeps the processor, and then has the runtime poll. It is in the commit "Try resting between requests, so that they are served together".
Since gathered requests look like crowding, a second change made the [governor](rollout-cpu.md#the-second-round) four times as patient with waiting goroutines.

Standard mounted rollouts on 32 idle cores, at `cfaf8e30`. Each block is one cluster, with one run of each line.

| Rate an hour | Nap, µs | Patient | CPU ms: all | Nodes | Mounts | Stand-ins | Switches | Row by key p50, ms | Ready p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 100,000 | None | | 701 | 324 | 186 | 49 | 11,700 | 0.51 | 151 |
| | 200, nodes only | | 736 | 342 | 185 | 50 | 12,400 | 0.75 | 160 |
| | 200 | | 793 | 346 | 215 | 66 | 15,600 | 0.71 | 185 |
| 100,000 | None | | 710 | 325 | 176 | 51 | 12,000 | 0.45 | 161 |
| | 600 | | 721 | 309 | 207 | 55 | 13,500 | 0.91 | 166 |
| | 600 | Yes | 671 | 283 | 170 | 54 | 11,000 | 1.34 | 791 |
| 140,000 | None | | 672 | 313 | 174 | 48 | 10,200 | 0.82 | 485 |
| | None | Yes | 662 | 309 | 181 | 43 | 9,700 | 0.90 | 270 |
| | 300 | Yes | 698 | 305 | 189 | 57 | 11,100 | 1.10 | 324 |

## Choice

Dropped. The best line saved 5%, tripled a read's wait and missed the limit on ready. The machine's switches did not fall: each processor's naps are about as many as the sleeps that they replace.
So the guess was wrong at this load. The probable reason, not traced, is that a rollout's calls come back to back, so that a nap gathers only one from each of the few rollouts that are at work.
Fewer sleeps must come from fewer messages.
