# The worker runtime: what a batch costs outside its handler

## Problem

A fleet of 650 replicas runs about 25,000 batches a second. Whatever a replica spends per batch beyond the stage's own
time is lost twice: 250 µs on a 25 ms batch is 1% of the fleet, and on one machine the workers' CPU competes with the
log nodes'. The simulated stages must also never run short, or the replica counts would mean nothing.

All figures are from one 32-core virtual machine that was running other work.

## Sleeping

300 processes, each sleeping 100 times for 10 to 14 ms. The median process is shown.

| method | GOMAXPROCS | overshoot p50 | CPU per sleep |
| --- | --- | --- | --- |
| `time.Sleep` | 2 | 751 µs | 277 µs |
| `time.Sleep` | 1 | 779 µs | 219 µs |
| timerfd, read through `os.File` | 2 | 134 µs | 172 µs |
| timerfd, read through `os.File` | 1 | 163 µs | 187 µs |
| timerfd, raw system calls, waiting in the network poller | 2 | 124 µs | 68 µs |
| the same | 1 | 100 µs | 62 µs |

`time.Sleep` waits in `epoll_wait`, whose timeout is in whole milliseconds; on a 25 ms batch that is 3% of the fleet.

The first guess was `nanosleep` with the timer slack set to 1 ns. In a single process it overshot by 214 to 237 µs,
against 270 to 282 µs with the default slack, but it used 390 µs of CPU per sleep, as much as `time.Sleep` did there (315
to 450 µs). The timer was not the main cost. Any ordinary system call wakes the Go runtime's monitor thread, so each
wake-up of an idle process is really several. A timerfd and a socket never block, so they can be used with raw system
calls, and the monitor stays asleep. That is `internal/rawio`.

## The whole worker

90 worker processes of the reference's `decode` stage against a scripted leader, with batches of 24 items and 24 ms,
each sent while the previous one ran. Both rows sleep on the timerfd; the two runs of each alternated.

| sockets | CPU per batch | context switches per batch | busy / modelled time | share of time in the handler |
| --- | --- | --- | --- | --- |
| `net.Conn` | 803 and 633 µs | 7.4 and 6.7 | 1.0185 and 1.0068 | 99.89% and 99.87% |
| raw system calls | 407 and 410 µs | 2.6 and 2.6 | 1.0062 and 1.0059 | 99.85% and 99.89% |

Two switches per batch is the floor: one for the next batch's arrival and one for the timer. A profile of the rest has no
peak. The Go scheduler's wait is 24%, writing the result 22% (on loopback that includes the receiver's TCP work),
allocation and collection 18%, and the simulated handler 11%.

- **A larger heap did not help.** `GOGC=400` gave 786 µs and `GOGC=off` 432 µs, with the private memory doubled from 7 to
  15 MB. (These were one run each, and the first is probably noise from other work.) The defaults stayed.
- **Results are sent after the next batch has started** when the handler mostly waits (`Options.AsyncResults`). The gap
  between batches is then about 30 µs. A handler that keeps the only core busy would delay its previous result by a time
  slice, so the default is to write first. In burn mode, pinned to one core, that gap was 160 µs, and busy over modelled
  time was 1.016, because receiving the next batch takes CPU from the handler.
  The sleeping simulated stages no longer set the option: on one thread the hand-off to the writer cost more than the gap
  ([leader-event-loop.md](leader-event-loop.md#threads-and-the-collector)).
- **Burn mode counts thread CPU time**, not elapsed time. Spinning until a wall-clock deadline would let ten replicas
  share a core and report no slowdown.
- **Overshoot is not paid back.** Shortening the next batch by the last one's overshoot would bring the ratio from 1.006
  to 1.000, about four replicas in 650. But single batches would then run shorter than the model says, so it was not built.
- **The index service** used 3.9 µs of CPU per item at 346,000 items/s. Its reply is read after the modelled time, so the
  round trip costs the `index` stage nothing: its ratio was 1.0044.

600 such workers on the `classify` stage, 416,000 items/s in all, started and joined in 1.9 s. Each had 8 MB of private
memory and six threads, and used 350 µs of CPU per batch, at a ratio of 1.007.

## Attempts in doubt

A worker does not know its stage's effect mode; the leader applies it. For a panic or a failed HTTP call, the first idea
was to close the link, which needs no new message. It would have turned one failed call out of 64 into 64 `effect_unknown`
outcomes, and the prefetched batch with them. An item's result now has an `in_doubt` flag instead, and a worker whose
service has died returns its unstarted batches before it leaves.

The idempotency key was planned as the request ID and the stage. Request IDs restart in a new cluster, so a rebuilt cluster
that wrote to the old index would have got other documents' first writes back as its results. The key now begins with the
cluster's ID.
