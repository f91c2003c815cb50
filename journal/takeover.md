# From elected to serving

## Problem

At 60,000 requests/s a new leader took 225 to 1,340 ms from its election to its first accept, and accepts must
resume within 500 ms of a crash. It has to wait for the ledger's writer and then rebuild about 45,000 requests.

All figures are from the reference workload at 800 replicas on one shared 32-core machine, at a load average of 30 to 100.
The log line `leading the cell` reports both parts, as `store_wait` and `rebuild_time`.

## Causes and changes

| cause | evidence | change |
| --- | --- | --- |
| The writer waited for the disk after each MiB, in the `sync_file_range` of Pebble's file wrapper | a guess, from a lag of up to 550 ms in `BenchmarkStore` | another goroutine starts the writeback, and nothing waits for it |
| The rebuild followed cold pointers on one goroutine | five dependent cache misses per request | four goroutines, prefetching, a map of the right size |
| A handover logged a checkpoint for every request in one pass | about 20 MB for the next leader to apply | 4,096 requests per commit |
| A restarted node hid its replay in the writer's queue, so Raft promoted it and let it lead | `store_wait` of 979 ms, after the first three changes | the queue holds 384 MiB only on a leader, and 12 MiB elsewhere |

The first three landed together, so we have no figure for each alone.

| commit | event | unfinished requests | `store_wait` | `rebuild_time` |
| --- | --- | --- | --- | --- |
| 1bf84fb | leader killed | 44,089 | 2.5 ms | 31 ms |
| 1bf84fb | leader killed | 29,369 | 2.1 ms | 22 ms |
| 1bf84fb | handover | 73,976 | 44 ms | 71 ms |
| 1bf84fb | handover to a node that had just restarted | 34,454 | 979 ms | 21 ms |
| c02bf82 | handover to a node that had just restarted | 50,190 | 53 ms | 30 ms |
| 71dc7ea | handover | 29,383 | 11 ms | 54 ms |
| 71dc7ea | handover to a node that had just restarted | 25,914 | 3.9 ms | 43 ms |

Since 71dc7ea the rebuild also decodes the requests, which moved time from the first column to the second.

Clients saw accepts again 224 and 204 ms after the two kills.

## A wrong guess

Removing the wait for the disk left the benchmark's worst lag at about 250 ms. Timing each step showed the longest stall,
162 ms, in the growth of the record store's hash table, which is new memory. The tables are now reused between
generations, so that only a new process pays this. On the loaded machine the worst lag did not measurably change.

## Tried and removed

Decoding a backlog on two more goroutines (commit 1bf84fb). Decoding without allocations (71dc7ea) made it unnecessary.

## Still slow

A restarted follower needs 1 s to read its log and then 1 to 10 s to vote again. In a profile of those seconds, 29% of the
CPU is in `memmove`, which we attribute to first writes to a new process's memory: on this virtual machine those can run as slowly as
72 MB/s (log-storage.md), about the rate of the log itself.

## Tried and removed: prefaulting the heap

A rebuild of only 4,400 requests took up to 53 ms. At the full load a follower's heap has a goal of 350 to 450 MB and a
leader's of 650 to 1,100 MB, and a new leader grows by over 300 MB in its first second. On this virtual machine the first touch of a
huge page took 9 ms at the median and 49 ms at most, against 0.2 ms for one that the host had already backed.

Commit e830bfa kept up to 512 MiB beyond the goal resident, with `MADV_POPULATE_WRITE`. A leader was killed at 30,000
requests/s, in alternating runs, at a load average near 70:

| | rebuild per request | late requests | peak memory of the log nodes |
| --- | --- | --- | --- |
| without | 1.7 µs, 1.0 µs | 46,057, 6,802 | 1.3 GiB |
| with | 2.2 µs, 1.1 µs | 24,816, 38,021 | 2.8 GiB |

The other load decided these runs, so they show the cost and no gain. `--reserve-heap-mib` has the same aim for a node with its
own machine.

## Resends in order of urgency

A gateway attaches its open calls to a new leader, and an outcome cannot reach the client before that. They went oldest first,
which put the tight deadlines last. They now go by the time left. The gain has not been measured.
