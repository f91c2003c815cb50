# The Go runtime's share, and what is left on one machine

**Problem.** `reference` at 640 took 86 to 92 µs of platform CPU per request and 36 to 39 µs in the workers. The goals are 80 and 35. **Both are still missed:** the changes below save about 2% and 4%.

**Method.** Otherwise idle 32-core AMD EPYC VMs, 5 to 10 s of warm-up and 8 to 15 s of measurement. No run violated a safety promise. Without any steal, one build took 81, 91 and 96 µs in three runs, with all roles
in proportion, so alternating cannot show a gain below 10%. Two methods repeat within about 2%:

- **Two clusters at the same time,** each at half of the rate on 336 replicas. At the full rate, or beside other work, such pairs only overloaded the host: 26 to 379 s of steal in each of 16 pairs.
- **The ratio to the workers' CPU,** for a change that leaves the workers alone.

## Profile

`perf` on all processes, in a run with 1 s of steal that the profiler itself slowed to 116 µs.

| µs per request | all | system calls, without futexes | futexes | prefetching |
| --- | --- | --- | --- | --- |
| leader | 39.9 | 8.1 | 1.8 | 3.0 |
| two followers | 23.0 | 8.7 | 1.0 | 0.9 |
| dispatchers | 30.9 | 6.1 | 1.5 | 1.4 |
| gateways | 21.7 | 3.8 | 2.1 | 0.7 |
| workers | 42.2 | 11.8 | 0.2 | |

In the platform, waking and switching threads is 12 µs, copying and clearing 6 and TLS's cipher 4. Apart from prefetching, no function of this project has more than 0.8 µs of its own.
Another 5.4 µs were writes to the page cache of a new VM, against 0.1 on one whose memory had been used. The simulated handlers are 12 µs of the workers, and `epoll_wait`, mostly for their sleeps, 5.5.

## Changes

| change | its share of the old profile, µs |
| --- | --- |
| The watchdogs of a worker's slots sample at the same times. With a stage timeout under 16 s they missed the [common tick](worker-wakeups.md#what-woke-a-worker), so each slot woke the process by itself. No sample comes later than before | 1 to 3 in the workers: the runtime's monitor thread, and the polls that follow a timer |
| The heap profile takes a sample per 8 MiB, not per 512 KiB | 0.8 in the platform, 0.7 in the workers |
| The ledger finds a page of requests in a direct-mapped cache before its map | 0.7 to 1.1 in the log nodes |

They were timed only together, as simultaneous pairs, seeds 41050 to 41052:

| steal, s | log nodes and dispatchers, old and new | gateways | workers | worst stream, % |
| --- | --- | --- | --- | --- |
| 3 | 111.9, 111.0 | 22.8, 25.6 | 56.7, 54.7 | 99.65, **98.37** |
| 0 | 97.9, 95.8 | 22.3, 22.1 | 47.9, 45.6 | 99.88, 99.78 |
| 0 | 97.6, 95.1 | 22.3, 22.2 | 48.0, 45.7 | 99.92, 99.86 |

The worst stream was lower in all three, although no change adds a wait. Two builds that differed only by PGO differed by as much as the last two pairs. At the full rate, 1a747755 has the runs marked "four" below.

## Two threads for a dispatcher: reverted

A dispatcher on a shared machine goes from one thread to four. A limit of two saved 2 to 3 of its 28 µs, so 658b6384 added two as a step. Seeds 41200 to 41206, alternating:

| threads | platform, µs | workers, µs | 150 ms streams on time, % | p99 outside stages, ms | steal, s |
| --- | --- | --- | --- | --- | --- |
| four | 101, 93, 94, 94, 86, 91, 89 | 41, 40, 41, 41, 37, 39, 38 | 99.72, 99.45, 99.11, 99.69, 99.64, 99.84, 99.92 | 36, 35, 49, 35, 31, 31, 33 | 7, 1, 5, 3, 0, 0, 0 |
| two first | 101, 97, 93, 89, 91, 90, 88 | 46, 43, 41, 39, 40, 40, 38 | **68.14, 97.88**, 99.76, 99.87, 99.75, 99.78, 99.81 | 631, 45, 36, 33, 34, 33, 34 | 55, 37, 8, 0, 1, 0, 0 |

By the ratio to the workers it saves 2 µs. In the last three pairs, which had no steal, it adds 2 ms to the p99, and no run shows that it is as robust under steal. The margin of the tight streams is worth more.

With that step and the three changes, against 105f8ed7, for 15 s after 10 s, seeds 41100 to 41103:

| run | commit | platform, µs | workers, µs | worst stream, % | steal, s |
| --- | --- | --- | --- | --- | --- |
| `reference` | old | 100, 99, 89, 88 | 43, 42, 39, 39 | 99.85, 99.27, 99.80, 99.93 | 4, 0, 0, 0 |
| | new | 91, 96, 82, 88 | 40, 41, 35, 39 | 99.73, **98.89**, 99.82, 99.89 | 0, 2, 0, 0 |
| `throughput`, the last three seeds | old | 102, 63, 67 | 17, 13, 14 | 7.17, 100, 100 | 89, 0, 1 |
| | new | 72, 63, 73 | 14, 13, 14 | 92.59, 100, 100 | 6, 0, 1 |

## Not kept

| idea | result | steal, s |
| --- | --- | --- |
| Profile-guided optimization, from the merged profiles of all platform roles | **Wrong guess.** Simultaneous pairs: the platform changed by -2.5, 0 and 0%, the workers by -1, 0 and +3%. Alternating: 88, 87, 96 µs against 91, 81, 96. It compiles every package a second time, in 350 s of CPU | 1, 0, 0; 0 |
| That, with `GOAMD64=v3` and `GOEXPERIMENT=sizespecializedmalloc` | 85, 90, 91 µs in the same alternation | 0 |
| Huge pages for the program's text | Linux 7.3 on ext4 already maps 22 of its 26 MB so | |
| Huge pages for the heaps of gateways and simulated workers | Nothing for gateways. Up to 6% for workers, in overloaded pairs only, and a user's stage has a heap of its own | 57 to 267 |
| Log nodes of at most three threads, with dispatchers of two | 5% of their CPU, and the worst stream had 93.1, 94.1 and 98.9% | 0 |
| The three ideas below, each added to the one before | Log nodes and dispatchers over workers, at first: 2.02, 1.97, 1.98. The worst stream had 99.62, 99.80, 99.77% | 3, 0, 0 |
| Evicting the previous segment of records from the page cache while the next one grows, so that its pages are reused | 2.00, 1.97, 1.93 | 0 |
| A gateway link's reader handles up to 96 submissions itself, not 32 | 1.99, 1.96, 1.90 | 0 |
| Log nodes start from three threads, not four | 1.91, 1.93, 1.92, but the worst stream had 99.74, 99.77 and 99.21% | 0, 1, 0 |

## The other goals

They were not changed, and need designs of their own.

- **HTTP, 80 µs.** In a profile on a loaded machine, `net/http` outside the handler was about a fifth of a call, the two socket writes 19%, the reads 10% and Go's scheduler 12%. Without the first and the last, 145 µs would still be about 100.
- **5 KB per request** needs [two changes of the protocol](worker-wakeups.md#bytes-and-segments), **eight cells at 1.5 times one** need [shared processes or syncs](cell-cost.md#what-failed-and-what-is-left), and **300,000 requests/s** [a disk for each log node](throughput.md#what-stands-in-the-way).
