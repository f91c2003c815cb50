# Choosing a gateway

The Go client rotated over its gateways and avoided one only after 80 ms of silence. A gateway that is stopped for half of every 20 ms is never
that silent, and so got half of all calls and put 10 ms on their refusals.

| signal | verdict |
| --- | --- |
| The time to a call's first reply | Free, but a gateway that refuses everything looks fastest, and an avoided one gives no samples |
| The existing ping, every 40 ms | A multiple of the 20 ms period, so it can hit the running half every time |
| Its median, which the client already kept | Blind to a delay of half of the samples |
| The mean of pings at random intervals of 10 ms on average, only while calls are made | Chosen. The gateway now echoes the oldest waiting ping instead of the newest |

Sending everything to the fastest gateway was rejected without a trial: all clients would move together, and a gateway's credit follows
its demand with a delay. Each gateway has a weight, which falls to 0 in 0.3 s and returns in 2 s, with a band between the two thresholds.

`demo` with its first stream at 6,000 requests/s on 40 replicas, so that 60% are refused; one of two gateways throttled by 0.5 for 13 of 15 s.
The builds differ only in whether the weights are used, and ran in turn on a shared 32-core machine at load averages of 39 to 62. Seeds 11, 12 and 13:

| client | refusals at p99, ms | at p99.9, ms |
| --- | --- | --- |
| rotation, throttled | 12.2, 11.5, 11.6 | 16.1, 17.9, 15.6 |
| weights, throttled | 5.6, 6.9, 6.7 | 10.1, 12.2, 12.2 |
| weights, no fault | 5.9, 7.3, 5.4 | 9.1, 11.3, 8.3 |

The throttled gateway no longer shows at p99. The target of 10 ms at p99.9 was missed, on a machine that barely met it without the fault.
What is left probably comes from the half second before the weight has fallen. Two earlier pairs, at load averages of 76 to 181, gave 19.2 and 29.7 ms
against 15.7 and 10.5 ms. Late results did not improve measurably: 1,395 to 1,993 against 1,597 to 2,931, and 1,267 to 2,226 without the fault.

## Gateways by hash range

At 300,000 requests/s on VMs, 16 gateways and 15 leaders all talked to each other, in messages of six requests. A gateway handled 25,000 packets a second, and the legs to and from it took 22 ms at the median instead of 5.
Partitions had removed every other all-pairs term.

| option | verdict |
| --- | --- |
| Longer lingers between gateways and leaders | They come out of the tight deadlines |
| Each client keeps to two gateways | Fewer packets for the client, and none fewer for the leaders |
| Gateways announce the slot map and a home for each partition | Exact after a cell is added, but needs a new message and an assignment that all gateways agree on |
| **The client sorts its addresses, and gives each an equal range of slots** | Chosen. No message changes, and a client with another list costs only efficiency. Added cells have several ranges, and so reach more gateways |

The weights still apply, and a skipped call or a later attempt rotates as before. A client's sessions together also send at most 12,000 batches a second, which matters above six gateways.

On `reference` with four cells and four gateways, in two pairs of runs on the same VMs, the log nodes' packets fell from 92,000 and 86,000 a second to 72,000 and 67,000, and the gateways' from 63,000 and 67,000 to 60,000 and 53,000.
One cell had only busy hosts in those runs, so their deadlines show nothing. The Python and TypeScript clients use HTTP, and do not choose.

## What the Go SDK does

| Event | What the SDK does |
| --- | --- |
| A refusal | Returns it. Only `unavailable` is tried once more, if another gateway is serving or an upload gets a new connection |
| Results queue on a connection | Opens another one for copies of its refusals, so that they do not wait |
| An upload or download gets `unavailable` | Uses a new connection for the next one, at most once a second |
| An unknown | Resends the key with jittered backoff. All resends share a budget of 20% of new calls plus 1,000 a second |
| Several gateways are serving | Sends each key to the gateway of its hash range, so that a gateway talks to few cells. Give all clients the same addresses |
| A gateway answers pings over 1.5 ms and a quarter slower than another | Moves new calls away from it within 0.3 s, and back over 2 s once it has recovered |
| A gateway is slow or flapping, also toward the leaders | Sends it no new calls while another one serves |
| A proxy resets the stream | Resends its open calls on a new stream at once. If the cause was a body limit, it replaces later streams before they reach it. Calls leave a replaced stream after 5 s of silence |
| An answer names another stream or key | Drops the connection, and resends its open calls |
| A gateway's connection closes | Moves its open calls to another at once |
| A gateway is silent, or alone in having no leader | Moves them after about 200 ms, or up to 1 s of silence if that gateway has recently been slow |
| A gateway has had no leader for 1 s | Connects to the same address each second, and moves once that reaches a gateway that is serving |
| An upload or a download makes no progress for 12 s | Repeats it on a new connection. For five interruptions, the time in which it progressed does not count toward `ResendTimeout` |
| A gateway drains | Sends it no new calls, and lets it finish the open ones and their transfers. It also connects to the same address again, which behind a load balancer reaches another gateway |
| No progress, or no leader, for `Config.ResendTimeout` (30 s) | Returns `StatusAccepted` or `StatusUnknown`, never `StatusRefused`. Continue with `Get`, or with `Request.Resend` |

## Packets of a gateway

With hash ranges, a gateway of `large` still handled 23,000 packets a second [on VMs](machines-on-vms.md), at about 70 µs each.

| cause | now |
| --- | --- |
| A weight fell against the *fastest* of 19 other gateways, so noise made most of them slow | Against the 33rd percentile. The median would stop a client from preferring its own zone of three |
| Skipped calls rotated over all gateways. Each then had a few requests for every leader, and such a link sends each request, accept and outcome by itself | Each half of a range moves to the adjacent gateway. Only if that is slow too, the call rotates: a lost zone can be a run of adjacent addresses, which would all fall on two gateways |
| While one cell has no leader, no gateway is serving, and all calls were spread at random | They stay at their home if it reaches most leaders. Found by reading, and not measured |
| A client sent 1,640 batches a second to each of four gateways, each acknowledged by TCP every second time | Calls and outcomes linger for 1/56 of their latency, at most 4 ms |
| 125 pings and pongs a second on each of 240 pairs | At most 800 probes a second per client |

The linger follows the latency, and not the deadline as on other links. The SDK does not know a stream's deadline beforehand, and a closed loop with a loose deadline would lose up to 8 ms of a round of 10.
A refusal stops its stream's lingering for 1 s, because it is due within 10 ms. So an overloaded cluster gets little of that gain.

TCP segments per second and gateway, with acknowledgements, from the sockets' counters. A quiet 32-core machine, loopback without TLS or delay, data in memory, 6 to 8 s each, 33aa53ff and the new build in turn.
*Thin* links have under 130 messages a second, mostly demands and grants. HTTP/2 window updates are in the counts; the windows are fixed, so there are no HTTP/2 pings.

| `reference`: 4 clients, gateways and cells | from clients, to them, ACKs | leaders: busy, thin | all | per request | gateways' cores | tight p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| old, seed 4211, the machine's first run: 87% refused | 5,004, 3,820, 1,137 | 479, 256 | 10,696 | 0.73 | 3.8 | 118, 291 |
| old, 4212 | 6,562, 1,440, 2,800 | 939, 212 | 11,954 | 0.81 | 3.2 | 111.7, 128 |
| old, 4213 | 6,561, 1,435, 2,807 | 932, 215 | 11,949 | 0.81 | 3.2 | 113.8, 129 |
| new, 4211 | 1,842, 1,329, 652 | 896, 237 | 4,955 | 0.34 | 2.3 | 115.6, 130 |
| new, 4212 | 1,871, 1,328, 672 | 900, 212 | 4,983 | 0.34 | 2.0 | 115.7, 131 |
| new, 4213 | 1,887, 1,348, 673 | 895, 212 | 5,016 | 0.34 | 2.1 | 113.8, 129 |

The tight median rose by 4.0 and 0.0 ms; the intervals predict about 1.2. **Wrong guess:** that the replies were as many as the calls. On loopback they already came in the leader's few messages, so their linger gains only 7% there.

`large` at a quarter of its rate, with 12 clients, 20 gateways and 20 cells. Each gateway stalled for 30% of its periods of 1 to 3 s, for 2 to 12 ms in every 10 to 20. **That saturated the machine**, so the refusals say little. Seeds 4201 to 4203:

| build | clients | leaders: busy | thin | per request | refused, % |
| --- | --- | --- | --- | --- | --- |
| old | 6,303, 7,014, 7,045 | 5,011, 5,396, 5,652 | 171, 245, 266 | 3.04, 3.45, 3.51 | 60, 30, 32 |
| routing and probes only | 6,971, 7,415, 6,872 | 1,347, 1,498, 1,317 | 1,554, 1,492, 1,359 | 2.61, 2.83, 2.58 | 26, 4, 15 |
| also lingering | 5,951, 6,637, 6,292 | 899, 1,130, 1,243 | 1,530, 1,414, 1,498 | 2.22, 2.50, 2.45 | 50, 16, 20 |

The suspicion was right: nearly every link to a leader was busy. Lingering had more refusals than routing alone in all three runs, but always ran before it. In one pair in the other order, with 5 cores of steal, they had 81 and 86%, so the order may be the cause.
With five gateways per client, a third run of that seed had 2,685 segments on the clients' leg instead of 4,927, and 3,392 on the leaders' instead of 2,404. [On VMs](machines-on-vms.md) that layout used less CPU, and was later.

**Not built.** The heartbeats to cells that a gateway does not use, about 50 segments a second each, keep a credit that expires in 300 ms, so that it can take their calls at once.
Clients and gateways remain all pairs. An operator can give each client one gateway per partition, which makes 60 and 80 pairs on the two legs instead of 240 and 20; the SDK cannot, since few clients would load the gateways unevenly.
