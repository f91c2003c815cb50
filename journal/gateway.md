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

One thread meets the aim, but caps plain HTTP at one core and puts refusals behind all other work, so it is not the default.
The gateway uses the same runtime tuning as the log nodes instead, with six threads; `GOMAXPROCS=1` overrides it.

| change, in order | HTTP GET, 256 B | HTTP GET, 256 KiB | log nodes, HTTP POST, 256 B |
| --- | --- | --- | --- |
| none | 209 µs | 4.65 ms | 167 µs |
| the minimum heap | 179 µs | 2.35 ms | 178 µs |
| also encoding a late outcome once, and merging submissions | 172 µs | 1.86 ms | 164 µs |

Merging was a wrong guess. One frame per HTTP call looked expensive for the leader, but merging them saved it nothing and could delay
a submission. The commit "gateway: merge concurrent submissions into one frame" holds the code, and the next one reverts it.
The number of streams, 40 or 400, made no measurable difference to any interface.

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
the queue lowered the median from 615 to 459 ms. The same run had a p99 of 8.3 s, whose cause was not found. The flood is bounded, but it does not
meet 99% on time, and the window is not divided between streams.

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
