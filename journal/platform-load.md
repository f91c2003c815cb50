# Pricing a batch by the platform's load

## Problem

Spare replicas make batches smaller, and each batch costs the platform two messages. 4fdd9d6 bounded that by 4,500 tight batches/s per stage. The limit was too low for separate
machines and for `tight80k`, and too high for a machine that is short of CPU, where the cluster collapsed.

## Choice

The utilization of a dispatcher's event loop and of its machine enter the price as the workers' utilization does, and widen the gap between partial batches. In the
simulator, 80,000 tight requests/s now hold on 3,000 replicas, with 99.98%.

## The collapse on 16 cores

`reference` at 800 under `taskset -c 0-15`, 15 s, one run each, without steal, before the new admission control.

| build | all requests on time | refused |
| --- | --- | --- |
| 4fdd9d6 | 48.7% | 308,000 |
| shards and this price | 57.1% | 167,000 |
| and workers at a lower priority | 58.1% | |
| and two dispatchers instead of seven | 68.9% | |
| fewer threads for dispatchers and log nodes | 55.3% | |

**The target of 90% is missed.** On 32 cores the platform takes about 165 µs per request and the sleeping workers 95, which is 15.6 cores before the load generator. The profile is
flat: most of it is the system calls and wake-ups of each batch. Stages that share a host save those between them. A tight request cannot use batches much larger than ten, so the price alone
cannot close the gap.

With the new admission control, the same runs refuse far less, and the tight streams fall to 1 to 21% on time; [performance](earlier-figures.md#one-machine) has the pairs.
In one such run the median request spent 426 ms outside the stages, and refusals took up to 335 ms at p99, so part of the wait is before the gateway, where no leader sees it.
Three seeds of 10 s each at 2f1aadf, as all requests on time, showed no cure:

| | seven dispatchers | two |
| --- | --- | --- |
| as it is | 18, 37, 26% | 47, 30, 34% |
| every stream is refused once the platform's delay threatens the tightest reserved deadline | 25, 42, 25% | 33, 33, 59% |

`throughput` at 150,000/s shows the same loss. On 28 cores, one run of 7 s each, the worst stream had 83% before 77dcc30, 100% at it, 99.9% at d422db8 and 33% at 8dfd6e6, which
accepted nearly everything. That points at the new admission control, whose platform limit lets 200 to 800 ms of delay stand. The stricter rule above did not help here
either: on 26 cores, 48, 70 and 30% of all requests were on time, against 54, 51 and 50%.

## Fewer dispatchers

Traces on 16 cores showed one dispatcher 13 to 21 ms behind its sockets at the median. It used only about half a core, and probably waited for one the rest of the time. Four threads in every process moved that wait
to the leader and the gateways, with 47% on time against 55%. Stages that share a host save a message per batch, so the local default became one dispatcher for each eight cores. Seeds 5101 to 5103, in
turn, as all requests on time. The machine's memory had not been written before, and all but the last of the first seed's runs had 7 to 412 s of steal.

| | 4fdd9d6 | b1e92e0, seven dispatchers | two, or four for `throughput` |
| --- | --- | --- | --- |
| `reference`, 800 on 16 cores | 14, 70, 52% | 26, 88, 43% | 37, 85, 89% |
| `reference`, 640 | 19.9, 99.93, 99.89% | 55.9, 99.95, 99.88% | 61.8, 99.94, 99.87% |
| `throughput` | 52, 100, 100% | 67, 100, 100% | 100, 100, 100% |

**That was no cure.** On a second machine, where a request took more CPU, the new default gave [35 to 50%](earlier-figures.md#one-machine) on 16 cores. It only moves the edge of the collapse. Beyond
it, admission still refuses far too little: in one run 88% of the tight requests were late and only 12% refused. The platform limit judges by the least delay of each 100 ms, which probably stays small
while most requests wait. A quantile in its place is untried.
