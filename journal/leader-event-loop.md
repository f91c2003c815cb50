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

## Options not built

- **A round trip through the leader's loop at each stage** would have kept the dispatcher ignorant of requests, at two
  more goroutine hand-offs per stage. The dispatcher instead advances a request by itself and reports afterwards.
- **An immutable linked history of visits, allocated per batch**, would have cut the loop's work to one pointer store. Each
  batch would pin the earlier batches of all its members, which is unbounded memory with 256 KiB outputs.
- **A loop per stage** is the next step beyond 150,000 requests/s. Budgets and margins are shared between stages, so the
  core would no longer be one deterministic state machine. Cells give the same scaling without that.
