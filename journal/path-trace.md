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
| Lingers were tuned for CPU on one machine, and doubled for four cells | Open entries took 5.9 ms, and outboxes 4.4 | They shrink as the shortest round trip grows: entries of tight requests are 1.7 ms apart on those VMs, not 9.4. Nothing changes up to 0.23 ms |
| With four cells no result went straight to a leader | The limit of slack was divided by the cell count, to save messages on a saturated machine | That division stops at two shortest round trips |
| Gateways and leaders exchange all-pairs traffic | `large` with 20 cells: a gateway received 14,000 packets a second, a message had 6 requests, and the four legs through it took 22 ms | At most about 4,000 messages a second from each gateway, and from each leader to the gateways |

## What failed

| idea | result |
| --- | --- |
| **Wrong guess:** timers starve the poller of a dispatcher on one thread | Only 250 of its 3,300 passes a second are timers. Pings, probes, joins and slot reports are over half |
| **Wrong guess:** a millisecond is worth 4 to 9 slots, so lingers should be short everywhere | Simulated at 640 slots, entries four times as frequent saved 3 slots and no miss. With shorter outboxes too, the platform cost 25 µs more, and the worst stream fell from 99.1 and 99.0% to 97.9 and 98.7% |
| shortening in proportion to any round trip | It moved runs on a fast network too. `TestHeavyTailedDelaysDoNotOverloadTheFleet` then had 575 refusals against its limit of 107. That test depends on its seed: without any change, seeds 2 to 5 have 122, 121, 958 and 1 refusals in all |
| more ready workers for tight batches: `m + 2√m` instead of the `m` batches of one round trip | On VMs, 2 to 14% of tight requests wait over 10 ms at a shard, most at the smallest. Simulated late shares at 710 slots: 0.79, 0.17, 2.99, 3.59, 1.02, 0.83% against 0.94, 0.31, 3.26, 3.24, 0.98, 0.86%. At 660, one seed of three fell to 80% on time. Not kept |
| no tight batches for a shard with under a quarter of the best weight | Waits of over 10 ms at the first stage fell from 3.5% to 0.7%, but rose at the last, and the late share from 0.45% to 0.85%. Not kept |

## Limits

- A leader uses the shortest round trip of its term to any dispatcher. One on its own machine, or a network that slows down later, leaves the lingers long.
- Packets between gateways and leaders are bounded, but each request then waits longer in a larger cluster. Clients that choose a gateway by the key's partition would remove that.
