# What limits one machine

**Problem.** `throughput` held 150,000 requests/s. Offered 225,000 or 300,000, two, three and four cells all accepted 135,000 to 160,000, and [nobody knew why](full-rate-profile.md#300000-requestss).

**Method.** The whole cluster and the load generator on an otherwise idle 32-core AMD EPYC VM with one virtual disk, with 4 to 6 s of warm-up and 5 to 7 s of measurement on fresh seeds. A sampler read
each process's CPU time, its wait for a CPU (`schedstat`) and the disk's counters. Other rates scale every stream. No run violated a safety promise. Steal is in cores.

**300,000/s is missed.** The disk allows about 235,000. With default settings, 180,000 held in one short run, and 200,000 in none of three longer ones.

## Where the time goes

At 140c2282 with default settings and 200,000/s: two cells, four dispatchers, 97% accepted, steal 0.6. The figures are cores, from CPU profiles. Computing includes allocation and collection; sending includes TLS and receiving.

| each process | computing | sending | disk calls | Go's scheduler | all such processes | their threads waiting for a CPU |
| --- | --- | --- | --- | --- | --- | --- |
| leader (2) | 2.07 | 0.66 | 0.22 | 0.11 | 6.2 | 4.5, with the followers |
| follower (4) | 0.39 | 0.10 | 0.17 | 0.03 | 3.0 | |
| busiest dispatcher (of 4) | 0.89 | 0.24 | | 0.06 | 4.1 | 2.5 |
| gateway (2) | 0.94 | 0.34 | | 0.15 | 3.1 | 2.0 |
| load generator | 2.03 | 0.43 | 0.05 | 0.15 | 2.7 | 0.9 |
| 48 workers and the index service | 2.9 in user space | 1.0 in the kernel | | | 3.9 | 4.3 |

The disk was busy for 77% of the time, at 941 MB/s, and 8.3 cores were idle.

| a request with 150 ms, in ms | median | p99 | mean of the late 1.6% |
| --- | --- | --- | --- |
| whole | 75 | 156 | 166 |
| in handlers | 1.2 | 7.6 | 1.5 |
| in or before an event loop | 14 | 62 | 49 |
| in a stage's queue | 4.1 | 46 | 17 |
| in an outbox or an open entry | 11 | 49 | 42 |
| between processes, with the wait for a CPU and the followers' syncs | 32 | 69 | 54 |
| in the leader's two syncs | 2.8 | 6.6 | 2.7 |

The late ones waited for a dispatcher: 89 of 93 had their worst leg in its loop or queue, or in an outbox to or from it.

| limit | how it is counted | requests/s |
| --- | --- | --- |
| **the disk, with this format** | 1,118 MB/s for six `dd` writers of 256 KiB, direct and synced, over 4.75 KB per request. Each of three replicas writes about 1,075 bytes of log, 389 of record, 18 of index and 107 of feed | **235,000** |
| the disk, if nothing were written twice | payload, checkpoint and result of 256 bytes and 88 of effects, three times: 2.57 KB | 435,000 |
| 32 cores | 104 µs per request in all, at 225,000/s | 308,000 |
| the cores that were ever busy | at least 6.8 stayed idle in every run, also while 20 threads waited | 240,000 |
| one leader's loop | about 5.3 µs per request | 190,000 per cell |

## Results

| offered | settings | measured, s | accepted | worst stream | steal |
| --- | --- | --- | --- | --- | --- |
| 180,000 | default | 7 | 100% | **100%** | 0.1 |
| 200,000 | default | 10 | 93.5, 87.9, 87.9% | 85, 74, 69% | 0.3, 3.9, 3.8 |
| | 6ff22a32 with two cells, alternating with those | 5 | 100, 99.6, 82.4% | **100**, 91, 25% | 0.6, 1.3, 2.0 |
| | each role pinned to its own cores, at an earlier commit; not pinned | 6 | 100; 100% | **99.96**; 90% | 0.5; 2.3 |
| 225,000 | default | 7 | 88% | 76% | 1.1 |
| | six dispatchers | 7 | 100% | **100%**, at 1,075 MB/s | 0.1 |
| | four dispatchers of exactly two threads | 7 | 100% | **99.66%** | 0.1 |
| 270,000 | pinned, in tmpfs, at an earlier commit | 6 | 80% | 5% | 0.1 |
| 300,000 | default | 7 | 67% | 16% | 0 |

The old build's runs were shorter, so **no gain at 200,000/s is shown**. Steal explains as much as the settings do. The quiet run at 200,000/s had no refusal for 16 s, and then refused a third, with the disk
busy for 85% of the measured time. That cause is not known. Under overload the cluster accepts about 200,000/s, against 135,000 to 160,000 before, on other hosts.

| `reference` at 640 | platform CPU, µs per request |
| --- | --- |
| before and after the changes below, alternating | 96.7, 98.5; 92.6, 95.1 |
| 6ff22a32 and 140c2282, which has other work too | 93.5, 84.6, 94.2; 84.8, 84.2, 93.8 |

The goal of 80 is missed. A limit of two threads for dispatchers, with log nodes from three, saved about 3% in two noisy pairs, and was not kept.

## What stands in the way

1. **Three replicas on one disk.** Writing a result only once would save 16%, which is not enough: 300,000/s needs a disk for each log node.
2. **The dispatchers' 9 µs per visit.** Four are saturated near 220,000/s, and an outbox then pauses at its 4 MiB: 253 ms in a run at 270,000/s. Six held 225,000/s once, which is too little evidence to change the default.
3. **Cache misses.** The profiles are flat. A cold object of 384 bytes takes 240 to 590 ns, or 140 to 240 if prefetched, and the ledger costs more in a cluster than in its benchmark.

## The earlier plateau

**One dispatcher served the first five stages, however many there were.** A stage got a second shard only if each then had 32 workers, and free stages need about 15 of the 96 slots. More cells could not change that.
It saturated near 160,000/s under overload or steal. On a quiet host it carried 200,000/s once, so it was one of several limits that lay close together.

| suspect | test at 6ff22a32 | result |
| --- | --- | --- |
| the disk | 300,000/s and three cells, on disk and in tmpfs; steal 2.8 and 4.2 | 54 and 38% accepted. It was not the first limit |
| one leader | 225,000/s and one cell, in tmpfs; steal 1.5 | 72%. The loop was busy for 3.8 s of 4 |
| the dispatchers | the cores of each of the four, in the four runs with a spare one | 1.1 to 1.2, 0.8, 0.5 to 0.8, and **0.0 to 0.1** |
| the generator | `GOMAXPROCS=4` for all, at 225,000/s; steal 0.7 | 86% instead of 70%. The generator fell from 4.9 to 3.3 cores, and from 31,000 to 3,000 context switches a second |
| slow wake-ups of idle virtual CPUs | a busy loop of the lowest priority on each core | **Wrong guess:** 49% instead of 70% |
| admission | the refusals' timing | They follow queues of 100 ms and more. It refused nothing that fitted |

## Changes

| change | gain by itself |
| --- | --- |
| A busy stage gets a shard for every two workers, not 32 | All four dispatchers work, at 0.4 to 0.9 cores |
| A local cluster has a cell for every 160,000 requests/s | One cell accepts 84% of 175,000/s |
| The generator has 3 threads and one per 75,000 requests/s, a resident heap, and a client per 100,000. The SDK keeps open calls in pages | 21.7 to 13.5 µs per request |
| The ledger prefetches an entry and its requests, reuses pages, and sorts a generation by buckets. An entry states the size of its records, so `Apply` skips them at once | `BenchmarkStore`: 5.56 and 5.61 to 4.81 and 4.99 µs |
| Each large table of the effect feed is compacted alone, so Pebble moves it and does not rewrite it. Hash slots are prefetched | 5.06 to 3.22 µs in one pair, and 647 to 548 bytes written. A cluster's first 20 s write no less |
| An entry that keeps three quarters of its size exempts the next 64 from compression | A leader that is short of CPU has long round trips, and spent 5% compressing random payloads |
| A progress read finds its batch directly | It searched all running items: 7% of the reference's busier dispatcher |
| The leader encodes 24 records at a time, while they are cached. The ledger keeps a checkpoint's timings. A snapshot's classes are searched without branches | Not measurable by itself |
| `PREFETCH` instructions instead of loads | **No gain**, in a C model: 175 to 202 ns per cold object against 144 to 236. Not built |
