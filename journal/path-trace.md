# The path trace, and one budget for trips and lingers

## Problem

With several cells, `reference` at 680 missed on one seed of three on a quiet machine: 93.6% with four cells, and 77% with eight. On VMs, a 150 ms request spent 43 ms outside its
handlers. Nothing said which leg or which node was at fault, and the [earlier trace](request-path.md) was a patch to a design that is gone.

## The trace

| choice | reason |
| --- | --- |
| each process samples by a hash of the request's sequence | no field on the wire, and no coordination |
| the path is built backwards from the client's receipt | a hedge or a repeated transfer then shows as one long leg, where the patch misaligned all later ones |
| clock offsets from the recorded messages, per 4 s | no probe to deploy. The VMs differed by up to 233 ms |
| the 10th percentile of a pair's delays | **The minimum failed:** after an election, one receipt was paired with a later send, and moved a leader's clock by 320 ms |
| the disk's part of a commit is the write of the median member | it needs no clock of a follower, and no hook in Raft |

## Where the time goes on VMs

`reference` with sleeping workers, 768 slots, four cells and six dispatchers on 73 VMs, seed 91002, 3,546 sampled requests of 150 ms, before the changes below. The shortest round trip was 1.0 ms, and the median 2.6.

| part | legs | median, ms | p99 | mean of the late 1.2% | limit |
| --- | --- | --- | --- | --- | --- |
| handlers | 6 | 78.5 | 99.5 | 88.8 | 57 for a request alone |
| network, with both commits | 14 | 26.2 | 53.8 | 50.7 | 7: 14 one-way trips of 0.5 ms |
| lingers | 9 | 11.4 | 20.6 | 12.2 | 0 |
| queues | 4 | 1.7 | 19.8 | 8.2 | 0 |
| the log's writes | 2 | 1.4 | 4.5 | 1.6 | 1.2 |
| computing, and waits for a loop | 7 | 0.4 | 5.6 | 2.0 | 0.4 |
| the whole request | | 123.3 | 152.4 | 163.6 | 66 |

The late share halves with each 5 ms of margin. Of 44 late requests, 18 met one stall of a client or its gateway, and about ten a stage's own stall of 30 ms.

## Findings

| finding | evidence | change |
| --- | --- | --- |
| A dispatcher on one thread stops reading its links during a collection | Marks took 25 to 137 ms, at the times of the bad half seconds. The runtime runs its marker and its sweeper before it polls the network | All threads from shortly before the collection of a large heap until its sweep ends. Marks take 10 to 44 ms, beside the work |
| Each inventory copied all items of a dispatcher | The first stage's dispatchers stood still for 5 to 20 ms every 0.53 s on VMs. An item is copied once two inventories have seen it, and four cells ask at the same time | Only the asking cell's items, in one scan instead of two. The cells ask at different intervals |
| Lingers were tuned for CPU on one machine, and doubled for four cells | Open entries took 5.9 ms, and outboxes 4.4 | They shrink as the shortest round trip grows: entries of tight requests are 1.7 ms apart on those VMs, not 9.4. Nothing changes below 0.5 ms |
| With four cells no result went straight to a leader | The limit of slack was divided by the cell count, to save messages on a saturated machine | That division stops at two shortest round trips |
| Gateways and leaders exchange all-pairs traffic | `large` with 20 cells: a gateway received 14,000 packets a second, a message had 6 requests, and the four legs through it took 22 ms | At most about 4,000 messages a second from each gateway, and from each leader to the gateways |

## On one machine, afterwards

`reference` at 680 on 32 cores that ran nothing else, 15 s, traced. The builds differ only in the threads of a collection. Each run has the worst stream, the platform's µs per request, and the steal.

| layout, seed | collection on one thread | on all threads |
| --- | --- | --- |
| 4 cells and 12 dispatchers, 84302 | 94.87%, 175, 64 s | 64.94%, 175, 160 s |
| 8 and 18, 84303, which had 77% | 95.85%, 188, 12 s | 99.82%, 184, 1 s |
| 4 and 12, 84301, which had 93.6% | 99.67%, 146, 1 s | 99.80%, 142, 0 s |

Both seeds that missed now hold, but **steal differs within two of the pairs, so the collection's own share is not shown.** Under heavy steal, four cells still miss, at the dispatchers of the last stage.
On this fast network, lingers are still 17 of the 29 ms outside handlers.

## On VMs, afterwards

Other VMs, with more steal, and one run each. They also had other changes, so only the legs compare.

| median, ms | before | entries, outboxes and direct reports | also the fewer packets below |
| --- | --- | --- | --- |
| lingers | 11.4, 10.9 | 3.3, 3.4 | 3.9, 4.1 |
| trips per request, with commits | 14.0 | 12.5 | 12.3 |
| network | 26.2, 21.2 | 28.7, 25.4 | 26.3, 26.5 |
| outside handlers | 43.2, 39.2 | 38.9, 35.9 | 38.3, 38.1 |

**We expected 33 ms.** A leader's packets rose from 4,700 to about 7,000 a second in each direction, and the trips lengthened. So transfers to a shard got their long interval back, which costs 0.7 ms,
and a shard's reports are four round trips apart, since the urgent ones have a direct copy.

## Steering on a slow network

The worst leg was then a shard's queue: 40 to 90 ms for a quarter of the late requests. In most such episodes the shard's arrivals had just grown 2 to 10 times, while its slots ran batches of up to 400 ms.
Simulated at 720 slots, with 4 cells, 9 dispatchers and `--round-trip 2.8ms --jitter 0.55 --slow-share 0.25`. The figures are the late shares of the 150 ms streams, in percent:

| steering | seed 1 | 7 | 9 | 5 | first stage's waits over 10 ms, seeds 1 and 7 |
| --- | --- | --- | --- | --- | --- |
| as before | 2.09 | 3.91 | 5.09 | 5.59 | 3.8, 3.8 |
| a tolerance of at least 4 round trips | 1.69 | 3.25 | 4.04 | | 1.5, 2.0 |
| 8 round trips | 1.57 | 4.11 | 4.02 | | 1.2, 2.1 |
| **4, and a penalty 4 times as slow**; kept as 250 round trips, about 3 times | 1.18 | 3.58 | 4.32 | | 0.7, 0.7 |
| only a penalty 7 times as slow | 1.33 | 4.32 | | 4.77 | 1.0, 3.1 |
| a weight of at least 0.67 up to 5 tolerances | 1.68 | 4.01 | | 5.21 | 1.1, 1.7 |
| loose requests in transfers of their own | 1.99 | 3.71 | | 6.52 | 2.6, 4.2 |
| a shard keeps every other slot that becomes free | 1.76 | 5.28 | | 6.43 | 2.5, 4.1 |

**It applies only to stages that share their slots.** With 800 workers of one stage and round trips of 3.2 ms, it caused 82 and 1,076 refusals on seeds 903 and 904, against none, and gained nothing.
There the shorter lingers and direct reports raise the worst stream from 88.8 and 88.3% to 90.7 and 90.8%.

A machine's load also counted steal as use, which raised the price and so the tight batches of every shard. It now counts neither as used nor as available. That is not measured by itself.

## What failed

| idea | result |
| --- | --- |
| **Wrong guess:** timers starve the poller of a dispatcher on one thread | Only 250 of its 3,300 passes a second are timers. Pings, probes, joins and slot reports are over half |
| **Wrong guess:** a millisecond is worth 4 to 9 slots, so lingers should be short everywhere | Simulated at 640 slots, entries four times as frequent saved 3 slots and no miss. With shorter outboxes too, the platform cost 25 µs more, and the worst stream fell from 99.1 and 99.0% to 97.9 and 98.7% |
| shortening in proportion to any round trip | It moved runs on a fast network too. `TestHeavyTailedDelaysDoNotOverloadTheFleet` then had 575 refusals against its limit of 107. That test depends on its seed: without any change, seeds 2 to 5 have 122, 121, 958 and 1 refusals in all |
| more ready workers for tight batches: `m + 2√m` instead of the `m` batches of one round trip | On VMs, 2 to 14% of tight requests wait over 10 ms at a shard, most at the smallest. Simulated late shares at 710 slots: 0.79, 0.17, 2.99, 3.59, 1.02, 0.83% against 0.94, 0.31, 3.26, 3.24, 0.98, 0.86%. At 660, one seed of three fell to 80% on time. Not kept |
| no tight batches for a shard with under a quarter of the best weight | Waits of over 10 ms at the first stage fell from 3.5% to 0.7%, but rose at the last, and the late share from 0.45% to 0.85%. Not kept |
| on one thread, all readable links post before the dispatcher's loop runs | On a starved machine, four pairs of five with several cells were better, at the same CPU. Two of three with one cell had over twice the time outside handlers. Not kept |

## Limits

- A leader uses the shortest round trip of its term to any dispatcher. One on its own machine, or a network that slows down later, leaves the lingers long.
- A dispatcher's loop takes about 12 µs per request at the first stage of a span, in a flat profile: results and learning 26%, batching 23%, arrivals 15%. On VMs it saturates near 38,000 requests/s.
- Eight cells cost 184 µs on one machine. That is about twice the 90 µs of [one cell](full-rate-profile.md), which was not run beside it, and the goal is 1.5 times. Syncs are not shared.
