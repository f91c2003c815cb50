# Where the time of the main job goes

`reference` at its full rate on 721 slots that burn their CPU, and 78 cores of platform machines: the first run of [set 6](machines-on-vms.md), with 95.1% on time for its worst stream. `large` is the first run of set 7, with 45%.
The job is a stream of requests, so the phases are those of one request of 150 ms. `vireo bench trace` followed one in 64: 5,083 and 14,099. Times are in milliseconds.

| | limit | median | p90 | p99 | last | mean of the late 1.5% | `large`: median, p90, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| until the checkpoint has committed | 48 | 85 | 99 | 120 | 234 | 119 | 91, 117, 542 |
| **until the client has the result** | **65** | **120** | **136** | **155** | **279** | **174** | 137, 209, 629 |
| computing in six handlers | 57 | 89 | 104 | 119 | 236 | 123 | 78, 98, 378 |
| computing in the platform, and waits for its loops | 0.3 | 0.3 | 0.9 | 2.4 | 8 | 0.6 | 1.4, 6.5, 37 |
| sending: 12 to 14 legs, of which two are the round trips of commits | 7 | 18.8 | 25.5 | 35 | 60 | 26 | 41, 77, 141 |
| on disk: two syncs | 0.8 | 0.9 | 1.5 | 3.2 | 15 | 1.3 | 1.2, 2.4, 4.5 |
| waiting to share a message or an entry | 0 | 6.0 | 9.0 | 11.6 | 14 | 5.4 | 8.4, 15, 34 |
| waiting for a slot | 0 | 2.5 | 9.6 | 26 | 135 | 18 | 3.0, 15, 113 |

**The limit** is a request that runs alone: 50 ms of setups and 7 of its own work, 14 one-way trips at the shortest 0.5 ms, and two syncs of 0.4 ms. The median is 1.8 times that. 32 ms of the difference are
chosen: a batch has 7.5 such requests, because alone they would need 800 slots for their setups. Outside the handlers the median is 30 ms, which is **3.7 times its limit of 8**.
For the fleet, the limit is the lower bound of 490 slots and about 2 cores of platform. This run has 799 cores, 1.6 times that, and does not hold. A request of 2 s takes 711 ms at the median and 1,111 at p99.

What the machines did, in percent of their cores' time, from the kernel's counters. *Sending* is busy time outside the product's processes, mostly the tunnel and its interrupts. Rounding in the counters leaves up to 4% unassigned.

| role | computing | sending | on disk | waiting for the host: mean, and the worst machine | idle | `large`: computing, sending, host, idle |
| --- | --- | --- | --- | --- | --- | --- |
| 103 workers, with one core in eight spare | 79 | 1 | 0 | 4, 27 | 16 | they sleep |
| 12 log nodes | 14 | 11 | 2 | 15, 60 | 58 | 18, 16, 15, 48 |
| 6 dispatchers | 12 | 18 | 0 | 8, 24 | 62 | 17, 20, 14, 49 |
| 4 gateways | 14 | 23 | 0 | 12, 36 | 47 | 25, 31, 18, 23 |

## Why the last were last

| worst leg of the 74 late requests | count | cause |
| --- | --- | --- |
| a handler, at 36 to 51 ms | 50 | the workload's own stall of 30 ms, or a worker's steal; the trace cannot tell which. Such a request has 30 ms to spare at the median |
| the wait for a slot or a hedge at the last stage | 14 | its two shards have few slots each |
| others | 10 | |

So on these hosts the slots are busy, and the tail is the handlers'. With 840 slots the median falls to 111 ms, and good seconds have 99.6 to 99.9% on time. Two or three bad seconds in twenty then decide the run, at 97.8 and 98.7%.
In `large` the gateways' machines are the busiest, and the four legs through them take 12 ms at the median instead of 4.

## What stands in the way

| obstacle | measurement |
| --- | --- |
| Hosts withhold CPU for seconds at a time, and a request needs three to five platform machines | 6ff22a32 gave the worst stream 66 to 96% on [two sets](machines-on-vms.md) with about the same layout. A cell whose three hosts were busy lost all its tight requests |
| A packet costs about 70 µs outside the product, and a trip 1.3 ms where the wire needs 0.5 | The platform's machines spend 11 cores on 156,000 packets a second, sent and received, and 11 in the product |
| The checkpoint before the last stage | The medians of its legs add up to 10 ms. P4 needs the commit, but the input could wait at the worker meanwhile |
| Clients and gateways are all pairs | 133,000 packets a second from twelve clients in `large` |

[What limits one machine](throughput.md) has the same table for 300,000 requests/s there.
