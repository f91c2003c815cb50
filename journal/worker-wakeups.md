# A worker's wake-ups and allocations, and the bytes that remain

**Problem.** A fleet of one-slot workers had gained nothing from machines or thin messages, and machines took 37 µs per request against a goal of 35.
`epoll_wait` was the largest part of both, and nobody had counted what ends those waits.

**Method.** `perf`, `strace` and `ss` on `reference` at a quarter of its rate, on a machine with a load of 100 to 600. Those runs give counts and proportions. [The result](#result) is from a machine that ran nothing else.

## What woke a worker

A one-slot worker ran 14 batches a second, with two wake-ups each: the batch's arrival and the end of its simulated work. It also had about 7.5 periodic timers a second, each at a phase of its own:
one per link, the idle check, the reload of the topology, the check of a log node's history, and the watchdog.
**One Go timer costs up to four wake-ups.** The poller truncates its timeout to milliseconds, and then waits for the rest. The runtime's monitor thread wakes for the same timer, and again 10 ms later. So timers caused half of all wake-ups.

| change | share of the old profile: one slot, machines |
| --- | --- |
| All those timers expire on one tick (`internal/sys/tick`). Its phase is random per process, and a dispatcher's end of a link keeps its own, or 700 keepalives would leave at once | the monitor thread alone 3.4%, 7.8%; afterwards under 1% |
| The topology file is decoded only if its inode, size or time has changed, or it is under 2 s old | 5.9%, 2.4% |
| `stage.ItemBorrower`: frames come from a pool, and each slot reuses its slice of items | page faults 16.7 to 6.7% with one slot; collection 6.0 to 2.0% on machines |

Workers' µs per request at a quarter of the rate, seed 502, alternating. With one slot, the number of batches varied by 25% between these runs.

| | one slot, 200 replicas | machines, 176 |
| --- | --- | --- |
| 6ff22a32 | 152, 145, 137 | 79, 72, 72 |
| the tick and the topology | 127, 136, 132 | 73, 65, 67 |
| also reuse | 126, 108, 138 | 69, 64, 69 |

So the first two changes gain about 8%, and **reuse by itself shows no gain beyond the noise**. The watchdog now starts to sample for pauses after 1.9 s of the default timeout of 30 s, instead of 0.9 s, so that a tick always comes first.

## Reusing frames

| option | verdict |
| --- | --- |
| For every handler | One that keeps `Item.Key` in a map would see it change, without an error |
| Copy the strings, and reuse only the bytes | The same for a cached payload |
| For handlers that declare it, after a batch without a failed item, once its result is written | Built as 8055863f, and reverted: it gained nothing measurable, added a public interface, and gave the benchmark's stages a path that users' handlers lack by default |
| For HTTP stages | Their results are encoded later on another goroutine, and their own encoding allocates far more |
| In dispatchers | Queues, outboxes and links alias those frames. Allocating them is 2% of a dispatcher |

## Bytes and segments

Bytes per request by message, on machines, without TLS. 4,608 B are payloads and outputs, and 352 B effects.

| link | to | from |
| --- | --- | --- |
| gateway to leader | 334 | 353 |
| leader to both followers | 2,073 | |
| leader to dispatchers | 979 | 712 |
| dispatchers to workers | 903 | 604, and up to 96 of copies for the leader |

**5 KB is missed, and nothing here changed the 6.2.** It needs both of the first two rows below, which were not built.

| option | saves | cost |
| --- | --- | --- |
| The leader names a committed checkpoint to the shard that reported it | 620 B | The reference's two dispatchers have one side of the checkpoint each, so the receiver does not have the bytes. With both sides on both hosts each queue is halved, and 640 slots have no margin for that. One host would saturate |
| Workers send outputs for the log only to the leader | 760 B, two trips, and an estimated 5 µs of the dispatchers | One more message per batch and cell, at the leader. Workers must keep outputs until they commit, which needs acknowledgements, and inventories that cover workers |
| Timings as differences from the previous item's | 65 B, computed | A second mask in the codec, for 1% |
| No echo of the accept when a worker forwards | nothing | The next shard needs it from someone. An item that stays on its host is not forwarded, and the reference's five first stages already change hosts only twice |

`vireo bench` now counts TCP segments. There are 1.3 per message. Delaying acknowledgements, by clearing `TCP_QUICKACK` after each read, gave 1.33 against 1.31 with one slot, and 1.30 against 1.29 on machines. It was removed.

## Platform

| change | gain by itself |
| --- | --- |
| A transfer is encoded at the free start of its buffer and then moved, which saves one of two computations of its size | `BenchmarkTransferCodec`, per item: 0.45, 0.45, 0.44 to 0.28, 0.27, 0.29 µs |
| A gateway's open calls and originals are in `hashindex`, and their buckets are prefetched | gateways 40, 39, 41 to 38, 37, 36 µs in the runs on machines above, which include other changes since 6ff22a32 |
| The argument of `TCP_INFO` is pooled | about 1% of an HTTP call |

With `GOMAXPROCS=2`, a gateway took 126 and 122 µs per HTTP call against 140 and 142, and a heap of twice the size gained nothing. So commit b6fbd1b0 tried two threads between one and six.
In eight alternating pairs it took 135 to 158 µs, and once 472, against 130 to 155. Three of its runs had a p99 of 370 to 1,350 ms, against at most 174. It was reverted; the cause is not established.
Holding the response prefix back with `MSG_MORE` would save 9%, but after the loss of a gateway's machine a client would then repeat a running request unmarked.

## Result

f4d004e0 and a6a60a83 alternated on a 32-core AMD EPYC VM, seeds 93710 to 93712, with 10 s of warm-up and 10 s of measurement at the full rate. No run violated a safety promise.
The host was noisy: the log nodes and dispatchers, which barely changed, took 81 to 98 µs.

| run | commit | workers, µs | log nodes and dispatchers | gateways | worst stream on time | steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `reference` at 640 | old | 41.6, 37.7, 45.1 | 98, 81, 97 | 15.2, 14.4, 16.2 | 99.07, 99.20, 99.22% | 3, 0, 1 |
| | new | 37.6, 42.4, 42.4 | 82, 97, 93 | 13.9, 15.3, 15.1 | 99.50, **98.03, 98.46%** | 0, 1, 1 |
| at 760 with `--slots 1` | old | 145, 105, 123 | 163, 141, 159 | 17.5, 15.1, 18.3 | **73.33**, 99.67, **91.28%** | 22, 1, 40 |
| | new | 90, 99, 105 | 130, 152, 160 | 13.4, 15.7, 16.3 | 99.95, 99.33, 99.30% | 0, 7, 15 |
| `BenchmarkInterface`, POST of 256 B | old | | | 146, 143, 160 | | 1, 0, 1 |
| | new | | | 146, 140, 156 | | 1, 0, 1 |

- Divided by the log nodes' time of the same run, one-slot workers fell from 0.89, 0.74 and 0.77 to 0.69, 0.65 and 0.65, so by about 15%.
- **Machines show no gain, and miss 35 µs.** Their timers are a small part at the full rate. The simulated handler is 29% of their profile, and the waits, most of which are its sleeps, 28%.
- **The HTTP goal of 80 µs is missed.** On 32 cores a call costs 140 to 160 µs; the earlier 91 was measured on 8.
- Two new runs of `reference` missed 99%, and no old one did. No change here adds a wait, but three pairs cannot exclude a regression.
  On the loaded machine, two further pairs at the full rate missed in both builds, with a higher p99 outside the stages in the new one.
  Four pairs at a quarter of the rate on 168 replicas, seeds 94001 to 94004, gave 99.72, 100, 99.59 and 99.73% before, and 99.71, 99.97, 99.76 and 99.80% after. Workers took 69, 70, 79 and 72 µs, and then 67, 66, 70 and 65.

A request on machines takes 0.34 to 0.36 messages and 0.45 to 0.48 segments, half of them with workers. With one slot it takes 0.85 to 0.89 and 1.21 to 1.25, over three quarters of them with workers.
