# The baseline

Commit `a24431d` was the first to do the whole job: standard rollouts through stock clients on a `tine dev`
cluster, with main being written, merges landing and every read checked. Later versions are measured against it.

Both runs are on an idle 32-core virtual machine (AMD EPYC) with PostgreSQL 18, each against a new cluster.

## The reference run

```sh
tine bench --seed $RANDOM --rollouts 256 --live 64 --think 500ms --rows 1000000 --files 100000 --objects 100000
```

**1,340 rollouts per hour per core**: the median of six runs on two machines, which ranged from 1,164 to 1,423.
A rollout cost about 1,070 ms of CPU in PostgreSQL, 1,090 ms in the nodes and 520 ms in the stand-ins. No answer was wrong.

## 2,000 at once

```sh
tine bench --rollouts 2000 --live 2000 --rate 200000 --think 10s --rows 1000000 --files 100000 --objects 100000
```

One run: 2,000 verified, 28 merged, no mismatch, and 867 rollouts per hour per core. Fork p50 was 10 ms and p99 41 ms;
ready p99 183 ms; merge p99 1.0 s. The machine was saturated, and main's writers fell behind.

## What the two taught

PostgreSQL's cost for a rollout rose from 1.1 s to 2.9 s between the two runs, and range reads were the slowest
kind. Once each table's view was chosen by the shape of the query ([row-views.md](row-views.md)), the larger run
cost it 0.8 s. So a small run alone would have hidden the worst gap.

The figure depends on the machine more than on most changes. One build cost 1.3 s a rollout on one eight-core machine,
and 1.9 s on another of the same model. It also counts main's writers, whose rate is fixed, so it falls when fewer
rollouts share their cost. Compare two commits only by alternating them on one machine, with one command.
