# The leader's event loop

## Problem

The first complete build could not carry the reference at any fleet size. At 700 replicas on a quiet 32-core virtual
machine (AMD EPYC, nested paging), 46-47% of requests were on time, accepts took 21-27 ms at the median, and the
stages were 60% idle or refused work. A CPU profile of the leader showed its single event loop 67% busy at
20,000 requests/s: 5.4 µs per stage visit, where 60,000 requests/s allows 2.8 and 150,000 allows 1.1.

The profile was flat in a telling way. `countBytes`, which adds two slice lengths, took 500 ns a call. A
microbenchmark over 512 MiB on the same machine explained it:

| access | 4 KiB pages | huge pages |
| --- | --- | --- |
| a load that depends on the previous one | 423 ns | 264 ns |
| independent loads in a tight loop | 21 ns | 17 ns |

So the roofline of the loop is not instructions. It is the number of *dependent* cache misses per visit, and a request
is always cold: tens of milliseconds and thousands of other requests pass between two of its visits.

## What was tried, in order

All runs are the reference with 5 or 6 s of warm-up and 6 s of measurement.

| step | result |
| --- | --- |
| Wrong guess: other work on the development machine causes it | The same figures on an idle machine |
| `GOMAXPROCS=8`, `GOGC=400` alone | Log nodes 121-157 µs per offered request instead of 162-189; 13%, 50% and 56% on time against 46-48%. Less spinning, same bottleneck |
| Prefetch each batch's requests in a tight loop (`internal/prefetch`); put the fields of a visit side by side; move `Link.Send` (a walk over the message and a thread wake-up) to an outbox goroutine; look keys up on four goroutines per gateway | 2.8 µs per visit. The loop was still 100% busy at 60,000 requests/s; 51-90% on time at 720 replicas |
| Two loops: the scheduler in one, log records and replies in the other | The leader's loop fell to 50% busy. The dispatcher stayed at 87-100%, because the policy had grown from 1.3 to 1.8 µs per visit meanwhile; 66-95% on time at 720 |
| Huge pages for the heap | See the next table |
| The scheduler keeps its sort keys inside its queues, and spaces out partial batches | Dispatcher 62% busy; the first run that held at 660 |

Three variations at 760 replicas, in one series. "Steal" is the time that the virtual CPUs waited for the host during
the 21 s run. The first five runs of the series had 39 to 123 s of it, were 56-77% on time whatever the variation, and
say nothing.

| variation | steal | on time | accept p99 | leader's loop, of 5 s | dispatcher, of 5 s |
| --- | --- | --- | --- | --- | --- |
| none | 9.7 s | 96.16% | 29 ms | 2.65 s | 4.82 s |
| log nodes pinned to their own cores | 2.1 s | 98.49% | 31 ms | 2.21 s | 4.65 s |
| huge pages | 2.6 s | 99.96% | 12 ms | 1.76 s | 4.49 s |
| huge pages, pinned | 18.7 s | 99.60% | 17 ms | 2.00 s | 4.61 s |
| huge pages, pinned, dispatcher locked to a thread | 0.4 s | 99.98% | 9 ms | 1.54 s | 3.40 s |

These are single runs. Huge pages are the one effect that shows in every pair, so they are on
(`internal/goruntime`). The thread lock is on because it is one line, but its run also had the least steal, so its gain
by itself is not established. Pinning is left to the operator.

Go has no switch for huge pages when the kernel's setting is `madvise`. The process allocates 3 GiB without touching it,
advises that range, and frees it; the runtime then fills the advised range first. The cost: the first touch of a huge
page that the host has not backed took 30 ms in the microbenchmark, so a cold virtual machine stutters while the heap grows.

## Requests stay encoded

With 10% steal the reference at 700 replicas was 60% on time, and the cluster used 19 cores. The guess was that using far fewer
would avoid most of that. A 15 s profile of the leader, of 98 s of CPU:

| part | seconds | what bounds it |
| --- | --- | --- |
| socket writes | 16 | one or more system calls per batch, with the loopback delivery and the worker's wake-up inside |
| dispatcher's loop | 12 | cache misses |
| encoding messages | 10 | four dependent misses per item: its ID, its request, the payload, the input |
| leader's loop | 10 | a cold record for each of six visits |
| reading and decoding | 10 | system calls, and an allocation per item |
| Go scheduler, collector, ledger | 5 each | |
| the rest, of which TLS encryption is 3 | 25 | |

The roofline is far below that. A request moves about 8 KB through the leader, so copying and encrypting it takes a few µs, and its
share of the fsyncs is one in 50. What costs is the 0.27 batches per request, each with about six thread wake-ups, and the misses.

Commit bd2ba9d encodes each accept once and sends those bytes to the log and to every worker, sends batches and results as columns,
reports only checkpoints and completions to the leader's loop, drops the outbox goroutines, and joins a flush's TLS records into one
write. These landed together, so none has a figure by itself. Three alternating runs on a quiet host, in µs per request:

| | log nodes before | after | workers before | after |
| --- | --- | --- | --- | --- |
| `reference`, 700 replicas | 148 (21 s of steal), 127, 126 | 118, 115, 116 | 112, 88, 85 | 84, 81, 81 |
| `throughput` | 73, 71, 71 | 62, 63, 63 | 35, 34, 34 | 30, 31, 32 |

**Wrong guess:** the profile promised 30% for the leader, and the log nodes gained 8%. It was taken under steal, which inflates
misses more than system calls. And a host that takes 40% of the CPUs defeats any version. At 150,000 requests/s the median accept
did fall, from 8-11 ms to 6-6.5 ms.

## Threads and the collector

Three short runs of each variation at 700 replicas, added one at a time. The first run of the first two rows had 25 s of steal.

| variation | log nodes, µs | workers, µs | kept |
| --- | --- | --- | --- |
| none: 12 threads | 129, 116, 109 | 101, 86, 78 | |
| dispatcher not locked to a thread | 125, 116, 120 | | no |
| raw system calls on the leader's sockets | 121, 124, 117 | | no |
| a 384 MiB ballast, untouched | 127, 118, 109 | 98, 91, 81 | no; its page faults lengthened the tail |
| the ballast row with 6 threads | 108, 103, 99 | | 10 threads, for room during a collection |
| the ballast row, workers writing results without a hand-off | 118, 110, 111 | 90, 79, 82 | yes |

On a quiet host a hop to a worker and back took 0.55 ms at the median, but 8 to 11 ms at p99. That tail was the leader's collector: it
ran once a second and marked for 25 ms. Two runs each at 640 replicas:

| threads | heap | marking | hop p50, ms | hop p99, ms |
| --- | --- | --- | --- | --- |
| 8 | three times the live heap | 22-26 ms, every 0.9 s | 0.58, 0.72 (8 s of steal) | 8.6, 17.6 |
| 16 | the same | 11-15 ms | 0.70, 0.83 | 7.2, 9.4 |
| 8 | 1.5 GiB, resident | 19-29 ms, every 2.1 s | 0.56, 0.60 | 4.3, 4.0 |
| 16 | the same | 11-13 ms | 0.74, 0.72 | 4.4, 3.7 |
| 16 | the same, collections started by a timer | 11-15 ms | 0.70, 0.73 | 3.6, 3.7 |

So a log node reserves heap in proportion to its cell's reserved rate. **Wrong guess:** starting collections early was meant to remove
mark assists, and they stayed at 5-7 ms per cycle. An execution trace on a loaded machine showed the dispatcher preempted at the start
of a collection and then runnable for 9 ms, because every thread was busy.

Before the reservation and the present [slack budgets](slack-budgets.md), commit c66f88f missed at 660 replicas (98.59% in the worst stream, 1 s of
steal) and at 630 (79.59%, 32 s), in runs of 40 s.

The same trace showed the limit that remains. When the machine is slow, the dispatcher's loop never sleeps. Its profile is flat: cache
misses 19%, choosing batches 21%, enqueueing 16%. No local change is worth more than a few percent.

## Options not built

- **A round trip through the leader's loop at each stage** would have kept the dispatcher ignorant of requests, at two
  more goroutine hand-offs per stage. The dispatcher instead advances a request by itself, and reports what must be logged.
- **An immutable linked history of visits, allocated per batch**, would have cut the loop's work to one pointer store. Each
  batch would pin the earlier batches of all its members, which is unbounded memory with 256 KiB outputs.
- **A loop per stage** is the next step beyond 150,000 requests/s. Budgets and margins are shared between stages, so the
  core would no longer be one deterministic state machine. Cells give the same scaling without that.

## The write barrier in the queue's window

The bursts of late requests that remained at 662 replicas coincided with a collection on the leader during a surge. The dispatcher was
not blocked but saturated: while the heap is marked, an insertion into a stage's sorted window passed every moved pointer through the
write barrier. The window now holds indexes. `BenchmarkStageVisit`, in three alternating runs on a busy machine, per visit:

| | with pointers | with indexes |
| --- | --- | --- |
| no collection | 606 to 775 ns | 551 to 700 ns |
| during collections | 1,361 to 1,538 ns | 1,265 to 1,319 ns |
| during collections, with 212 workers per stage and so a backlog | 2,708 to 2,879 ns | 1,976 to 2,365 ns |

We expected more. A visit still costs twice as much during a collection, mostly for shading the pointers of a batch's items.

## Cache misses in the candidate search

In a profile of the real dispatcher at full load, the first read of each request in `candidate.build` was the largest single cost: a
request leaves the cache while it waits. Loading the next 16 together cut the search from 18.3% of the dispatcher's time to 12.1%, in one
profile each. The decisions are unchanged.
