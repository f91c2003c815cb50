# The gateway and the cost of each interface

All figures come from one shared 32-core machine at load averages of 30 to 90, and most are single runs. Differences under
about 20% are noise. The benchmarks are in `integration/interfaces_test.go`.

## Where the CPU goes

The aim was 10 µs per request. The first version used 34 µs at 50,000 requests/s through the SDK. In its profile the
gateway's own logic was minor: the runtime's scheduler took 20%, garbage collection 16% and system calls 16%.

| setting, on `throughput.json` with the cell saturated | gateway CPU per request |
| --- | --- |
| 32 threads, default collector | 18.9 µs |
| a 128 MiB minimum heap | 14.3 µs |
| 2 threads | 12.6 µs |
| 4 threads and the minimum heap | 13.9 µs |
| 1 thread and the minimum heap | 7.9 µs |

One thread met the aim, but caps plain HTTP at one core and puts refusals behind all other work, so this version used six.
The [next section](#one-thread-until-saturated) replaces that choice.

| change, in order | HTTP GET, 256 B | HTTP GET, 256 KiB | log nodes, HTTP POST, 256 B |
| --- | --- | --- | --- |
| none | 209 µs | 4.65 ms | 167 µs |
| the minimum heap | 179 µs | 2.35 ms | 178 µs |
| also encoding a late outcome once, and merging submissions | 172 µs | 1.86 ms | 164 µs |

Merging was a wrong guess. One frame per HTTP call looked expensive for the leader, but merging them saved it nothing and could delay
a submission. The commit "gateway: merge concurrent submissions into one frame" holds the code, and the next one reverts it.
The number of streams, 40 or 400, made no measurable difference to any interface.

## One thread until saturated

Most of the remaining cost was waking threads. `goruntime.FollowLoad` now runs the gateway on one thread, and adds the others when that
one is saturated or the gateway refuses a flood. Its sockets use `internal/rawio`, which does not wake the runtime's monitor thread.

Old and new builds ran alternately, three times each, against a stub leader at 60,000 requests/s. That harness is not in the repository.

| version | gateway CPU per request | added latency, p50 | p99 |
| --- | --- | --- | --- |
| before | 44.6 to 47.0 µs | 2.2 to 2.3 ms | 7.3 to 9.8 ms |
| after | 17.1 to 18.3 µs | 2.0 to 2.3 ms | 8.0 to 8.4 ms |

In separate runs, raw sockets alone saved about 17% and one thread alone 40%. A real cell at half the reference load went from 68, 44 and 67 µs
to 29, 32 and 28 µs, with no visible change in on-time share. At the full load the machine was overloaded and the gateway refused, so it kept its
threads: 30 to 31 µs became 25 to 27 µs. HTTP POST went from 532 to 235 µs at 2,900 requests/s, and stayed near 170 µs at saturation.

| tried | result |
| --- | --- |
| Detecting saturation over 40 ms instead of 120 ms | False switches: 23 to 26 µs |
| A 48 MiB minimum heap | p99 of 70 to 98 ms |
| Huge pages | First touches stalled the one thread: refusals took 23 to 40 ms at p99.9, against 14 to 19 ms |
| One thread during a flood of refusals | 11 to 13 ms at p99.9; six threads gave 6.5, 8.3 and 26.6 ms, and the final rule 17 ms in one disturbed run |
| Raw sockets in the Go client | About 5% less CPU; dropped |
| The client's batch interval at 200 or 0 µs instead of 500 | 0.25 ms faster for twice the frames; dropped |
| Yielding before a link write; fewer wake-ups per HTTP call | No measurable gain |

## The worst gap: a flood of large payloads

1,024 callers sent 256 KiB each, with a 1 s deadline. Admission accepted hundreds at once: the cost of such a request is in
the links, which the stage cost model does not see, and the byte budget of 1 GiB is many seconds of this platform's throughput.

`internal/admission/payload_window.go` limits the unfinished bytes of payloads from 16 KiB up. Each outcome gives, by Little's law, the
window that would have been on time.

| version | late, SDK | late, HTTP | log nodes' memory |
| --- | --- | --- | --- |
| no window | 97.5% | 12.6% | 9.7 GiB |
| window for 50% of the deadline | 4.7% | 10.2% | 2.8 GiB |
| window for 30%, two runs | 2.0%, 1.8% | 9.6%, 0.07% | 2.1 to 2.6 GiB |
| also the SDK's send queue cut from 32 to 8 MiB | 8.6% | 4.2% | 1.6 to 2.1 GiB |

With the window, `vireo explain` placed about 500 ms of an SDK request outside the stages, which pointed to the send queue. Cutting
the queue lowered the median from 615 to 459 ms. The same run had a p99 of 8.3 s, whose cause is below. The window is not divided between streams.

### Where the late requests waited

Printing each result's attempts and stage times showed four causes. The rows are cumulative, and each is one run of 2,000 results
on a machine at a load average of 30 to 150, so differences of a few points are noise.

| change | late, SDK | p99, SDK | late, HTTP |
| --- | --- | --- | --- |
| none, two runs | 11.3%, 18.5% | 9.8 s, 14.6 s | 13.2%, 10.4% |
| The window shrank only once a tenth of the outcomes were late. It now aims at 15% of the deadline spent outside the stages | 16.4% | 15.9 s | 0 |
| A call that had moved to another gateway found the send queue full at every retry. It now passes | 22.2% | 2.6 s | |
| 18% of the calls moved, because a busy gateway was silent for 160 ms. The client now allows four times the last silence, and none moved | 20.3% | 1.5 s | 0 |
| The client copies a payload only when its call is queued | 2.7% | 1.1 s | |

Last, a send queue in which large calls wait for 25 ms takes only 1 MiB of them. In alternating runs of 1,500 results, 1.1% and
0.4% were late with that rule and 5.1% and 0.6% without it. It costs a tenth of the throughput: 150 against 166 results/s.

## Losing a gateway

One of two gateways failed for 2 s, under 11,935 requests of `demo.json`.

| fault | late | refused | unknown |
| --- | --- | --- | --- |
| killed | 0 | 0 | 0 |
| paused | 58 | 0 | 0 |
| cut off from the log nodes | 94 | 75 | 0 |

The late ones were sent within about 200 ms of the fault, which is the SDK's detection time. The refusals, all `deadline_infeasible`, came after the partition
healed: the held grants arrived together and filled the gate's round-trip history. Such a burst now counts as one sample. A unit test covers that; the
run was not repeated.
