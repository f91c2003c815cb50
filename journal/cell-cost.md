# The cost of a cell

## Problem

At f5f609b6 the reference took about 100 µs of platform CPU per request with one cell, and 330 to 390 with eight cells and 18 dispatchers in two partitions, which
refused 8 to 25%. The goal is 1.5 times one cell. **It is not met.**

## The account

`vireo bench --workload reference`, seed 5, 6 s after 7 s, on 32 cores that ran nothing else. One run each, so differences under a tenth are noise. Steal is that of the whole run.
Each role has its cores, and its thousands of voluntary context switches per second.

| build | steal | accepted | worst stream | dispatchers | leaders | followers | gateways | µs per accepted request |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one cell, 4 dispatchers | 2 s | 99.9% | 98.3% | 2.0, 10 | 2.4, 13 | 1.5, 10 | 1.2, 7 | 116 |
| eight cells, every dispatcher a shard | 52 s | 59.7% | 34.7% | 3.8, 11 | 6.1, 49 | 3.9, 63 | 2.0, 11 | 437 |
| shards by load | 30 s | 96.4% | 68.6% | 3.3, 11 | 6.6, 59 | 4.3, 74 | 2.4, 15 | 283 |
| also stretched intervals and fewer direct reports, while counting messages | 13 s | 98.1% | 81.9% | 3.4, 16 | 5.7, 47 | 3.7, 64 | 2.1, 14 | 248 |
| that, with one shard at no load instead of two | 9 s | 100% | 99.5% | 2.6, 12 | 4.9, 41 | 3.3, 57 | 1.4, 5 | 206 |
| that, with two shards, and two threads per log node | 8 s | 100% | 97.6% | 2.9, 14 | 4.5, 33 | 3.3, 59 | 1.8, 9 | 209 |
| that, with two shards, four threads, and doubled least intervals | 4 s | 100% | 95.5% | 2.8, 14 | 4.8, 39 | 3.4, 59 | 1.5, 5 | 210 |

Steal fell from run to run, which exaggerates the gains of the first rows. The counts are steadier:

| messages per request | one cell | eight, before | eight, shards by load | also stretched |
| --- | --- | --- | --- | --- |
| to leaders and back, from hosts and workers | 0.115 | 0.50 | 0.52 | 0.37 to 0.44 |
| between hosts | 0.019 | 0.18 | 0.043 | 0.02 to 0.04 |
| workers | 0.23 | 0.46 | 0.33 | 0.22 to 0.25 |
| gateways | 0.044 | 0.19 | 0.24 | 0.16 |
| Raft | 0.033 | 0.15 | 0.17 | 0.12 to 0.13 |

The second column counts per offered request, of which 40% were refused.

## Changes

| change | reason |
| --- | --- |
| A stage has more than two active shards only as its load needs | Nine shards per partition each had 0.2 cores, mostly for pings, probes and small transfers. Two remain, because senders avoid a paused one within 16 ms, against 100 ms for a standby |
| That load counts CPU time, and is a mean over a second | With the loop's wall time, a saturated machine grew to 13 shards, which saturated it further. Single samples still added shards at each spike |
| Intervals grow with the root of the cell count, up to twice | In the simulator, entries fell from 1,950 to 1,130 a second. The worst stream had 99.88 and 99.85%, against 99.92 and 99.89% |
| Direct reports need 20 round trips of slack divided by the cell count | They were 6,700 messages a second on a saturated machine, and 400 afterwards. On separate VMs they saved 1.6 ms, so **those layouts may lose that** |
| A leader that only gets direct reports is not told of each slot that changes its stage | 3,400 messages a second on a saturated machine |

## Together

The same machine, 15 s after 10 s, alternating with 7ec9741c. Each run has the platform's µs per accepted request, the share accepted, the worst stream, and the steal.

| seed | eight cells, before | eight cells, after | one cell, after | ratio |
| --- | --- | --- | --- | --- |
| 73110 | 354, 84.7%, 66.5%, 15 s | 283, 83.8%, 66.7%, 104 s | 113, 100%, 99.07%, 1 s | 2.5 |
| 73111 | 428, 64.5%, 48.1%, 99 s | 232, 100%, 99.92%, 1 s | 106, 100%, 99.63%, 0 s | 2.2 |
| 73112 | 370, 77.9%, 57.1%, 43 s | 257, 98.0%, 76.6%, 54 s | 119, 100%, 99.19%, 18 s | 2.2 |

Eight cells held the workload only in the one run without steal. Four cells with 12 dispatchers, seed 73112, had 220, 100%, 99.57% and 18 s before, and 202, 97.3%, 79.7% and 123 s after,
so **no run shows that four cells still hold it.** No history had a violation.

An idle cluster of 10 cells, 30 dispatchers and 1,000 replicas has 1,326 connections, which is 4.4 times those of one with 2, 6 and 200.

## The waits of one request

The longest intervals for a deadline of 150 ms, with 50 ms left at the checkpoint and 20 ms at the outcome. The mean wait is about half.

| ms | gateway | to the shard | report | entry | to the shard | report | entry | reply | sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one cell | 1.2 | 1.2 | 0.4 | 4.7 | 0.4 | 0.2 | 4.7 | 0.1 | 12.9 |
| four per partition | 2.3 | 2.3 | 1.6 | 9.4 | 0.8 | 0.8 | 5.0 | 0.1 | 22.3 |

One budget per request was not built. Each wait is a share of the time left, so earlier waits already shorten the later ones.

## What failed, and what is left

| idea | result |
| --- | --- |
| no shorter interval after an entry of loose records | the same number of entries in the simulator |
| half of the time left for an entry, instead of a quarter | 9% fewer entries, for the margin of exactly the requests at risk. Not kept |
| two or four threads per log node on a shared machine | at most 3% of the platform, and a sync would hold one of the two. Not kept |
| doubled least intervals | inside the noise. Not kept |

- Log nodes take 8.2 cores against 3.9. Each of 16 followers switches 3,700 times a second for about 200 entries. Only shared processes, or shared syncs, would remove that.
- Reports are 9,700 messages a second, and pings with their answers 8,700.

**Found on the way:** a host that reached only a canary's workers counted as cut off, and copied their running batches to another shard. The new timing made seed 57 of `TestCanariesUnderFaults` show it.
