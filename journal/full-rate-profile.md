# The platform's cost at the full rate

**Problem.** With batches that continue on machines, `reference` at 640 still took about 105 µs of platform CPU per request and 39 to 43 µs in the workers. The goals are 80 and 35.
The defaults for dispatchers, threads and heaps dated from six dispatcher visits per request, and nobody had profiled the full rate.

**Method.** The whole cluster on an otherwise idle 32-core AMD EPYC VM, 5 s of warm-up and 7 s of measurement, seed 4101, with `--cpu-profile`. Each series had a fresh VM. No run violated a safety promise.
Settings came from environment variables in a build that was not kept. "Log" includes the dispatchers. Each row is one run.

## Profile

| role | µs | largest parts |
| --- | --- | --- |
| leader | 36 | event loop with its writes 35%, system calls 17%, applying and storing entries 21%, Go's scheduler 10%, allocation 9%, prefetching 7%, collection under 2% |
| each follower | 9 | applying and storing 53%, system calls 19% |
| dispatchers | 31 | system calls 25%, scheduling and learning about 22%, Go's scheduler 11%, TLS 7% |
| gateways | 15 | admission 18%, cache misses on open calls 18%, system calls 13%, collection 6% |
| workers | 43 | `epoll_wait` 41% and other system calls 26%, under steal. Each simulated stage's sleep is one wake-up |

These parts overlap. Apart from system calls and prefetching, no function has more than 2 µs of its own, so no single change in the code reaches the goal.

## Settings

| series 1, dcb7486c | log | gateways | workers | worst stream | p99 outside stages | steal |
| --- | --- | --- | --- | --- | --- | --- |
| old defaults: four dispatchers | 90.6 | 15.1 | 43.1 | 99.01% | 33 ms | 1 s |
| **two dispatchers** | 82.2 | 14.4 | 37.6 | 99.17% | 32 ms | 0 |
| no dispatchers | 79.4 | 14.2 | 36.8 | 98.80% | 34 ms | 0 |
| four; at most 3 threads per log node and 2 per dispatcher | 76.6 | 14.2 | 39.6 | 98.13% | 37 ms | 0 |
| two; log nodes from 2 threads, heaps about three times as large, 4 KiB per request/s for gateways | 78.4 | 13.4 | 37.0 | 99.52% | 33 ms | 0 |

- **Dispatchers follow the visits that remain**: two for the reference. Without any, the cost is lower still, but the worst stream missed.
- **Log nodes start from four threads**, and get ten when those are saturated. A hard limit of three saved the most, and missed.
- **Gateways reserve 4 KiB of heap per request/s.** Their collection fell from 4.7 and 4.1% of the profile to 2.1 and 1.4%, at 24,000 requests/s on a busy machine.
- Larger heaps for log nodes were rejected: they took 7 GB more, and collection was already under 2% of the leader.
- **A gateway prefetches the calls of a message of replies.** Handling replies fell from 10.6 and 10.7% to 8.2 and 6.1% in those runs, which is about 0.7 µs. The same for new calls gained nothing, and was removed.

## Result

Series 4 ran ac2ec1af and 8787caf8 alternately on the fresh seeds 88101 to 88103, without profiling. Steal was under 0.3 s in each run of the first four rows.

| run | commit | platform, µs | workers, µs | worst stream | p99 outside stages, ms |
| --- | --- | --- | --- | --- | --- |
| `reference` at 640 | old | 107, 99, 95 | 44, 42, 41 | 99.18, 99.84, 99.59% | 35, 30, 33 |
| | new | **89, 92, 91** | 37, 40, 39 | 99.54, 99.84, 99.44% | 31, 31, 33 |
| a tenth of its rate on 96 replicas, 4 s, seed 4101 | old | 278 | 81 | 100% | 20 |
| | new | 291 | 91 | 100% | 21 |
| `wide` at 680, seed 4101; 5 s with 3 s of steal, and 7 s with 1 s | new | 104, 102 | 70, 68 | 98.30, 99.57% | 43, 38 |

**Both goals are missed**, by 11 and 4 µs. The low load is one pair, in which the unchanged workers differ by more than the platform. The rule leaves `wide` at four dispatchers; two were cheaper in series 2.
On eight busy cores at 24,000 requests/s, five pairs showed no gain: the worst stream had 77 to 99.9% before and 73 to 100% after.

## Other runs

Series 2 had the heaps of log nodes and dispatchers doubled, and those of gateways reserved; its `throughput` runs had the former two halved. Series 3 had the new defaults.

| series | run | accepted | worst stream | log + gateways, workers | steal |
| --- | --- | --- | --- | --- | --- |
| 2 | `reference`, two dispatchers of 2 threads; log nodes of 4, 3 and 2 threads | 47, 54, 80% | 0, 0, 9% | unusable | 260, 243, 34 s |
| 2 | `wide` at 680, two dispatchers, log nodes from 4 threads | 100% | 98.91% | 79.7 + 14.0, 60.8 | 0 |
| 2 | `wide` at 680, four dispatchers | 100% | 98.31% | 94.9 + 14.7, 69.1 | 26 s |
| 3 | `reference` | 87% | 30% | unusable | 130 s |
| 3 | `throughput`, 150,000/s | 100% | 99.72% | 59.8 + 19.7, 14.2 | 34 s |
| 2, 3 | 225,000/s, two cells | 71, 67% | 17, 1% | 70.8 + 22.9, 18.4; 74.5 + 25.0, 16.4 | 24, 48 s |
| 1, 3, 2 | 300,000/s with two, three and four cells | 48, 52, 45% | 5, 1, 4% | 72.4 + 32.1, 17.7; 73.5 + 26.3, 18.7; 88.0 + 30.2, 18.3 | 5, 28, 26 s |
| 3 | 300,000/s, three cells, data in tmpfs | 4% | 0% | unusable | 376 s |

## 300,000 requests/s

My guess was that the leader's loop limits the rate, and that more cells lift it. They do not: two, three and four cells all accept 135,000 to 160,000 requests/s, with leaders at 1.3 cores in the last case. So the default stays one cell.

The cause was [found later](throughput.md). The disk is the first suspect: the three replicas and the history write about 4.7 KB per request to one device, which was busy for 8.5 s of 12 at 150,000/s, and for 12 and 13 s of 14 above it.
The run in tmpfs that would have decided it was lost to steal. A second suspect is the busiest dispatcher, which took 0.9 to 1.2 cores in all five such runs; with two cells, accepts took 41 ms at the median, and the time outside stages was 348 ms.
Without either limit, 300,000/s would need about 34 cores: 94 µs of platform and workers, and 21 µs of load generator.

## Bytes

Unchanged at 6.2 KB per request: Raft 2.15, leader and dispatchers 1.8, workers 1.6, gateways 0.7. [Payloads and outputs alone](thin-messages.md#roofline) take 4.6 KB.
