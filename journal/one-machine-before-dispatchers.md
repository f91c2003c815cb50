# One machine, before the dispatchers

The figures that docs/performance.md gave while the leader scheduled, up to 16da6b6.

### The reference on one machine

The whole cluster and the load generator share one 32-core AMD EPYC virtual machine, and use about 14 of its cores. **The
reference holds at 800 replicas on three seeds of three, and at 630 in two runs of five.** No run violated a safety promise.

```sh
vireo bench --workload reference --replicas 800 --seed 911
```

| replicas | commit | seeds | worst stream on time | CPU per request: log nodes, gateways | steal |
| --- | --- | --- | --- | --- | --- |
| 800 | a00b9de | 911-913 | 99.57%, 99.98%, 99.98% | 105-108 µs, 13 µs | 1-2 s |
| 800 | `baseline`, alternating with the row above | 911-913 | 99.28%, 99.55%, 99.84% | 134-144 µs, 27 µs | 16, 1, 1 s |
| 630 | a00b9de | 921-923 | 99.79%, **87.96%**, **55.25%** | 104-112 µs, 14-18 µs | 1, 7, 46 s |
| 630 | a00b9de, again | 922, 923 | **98.08%**, 99.50% | 103-104 µs, 13-14 µs | 12, 22 s |
| 630 | 0e1ae36, alternating with the row above | 922, 923 | 99.05%, 99.74% | 100-105 µs, 13 µs | 20, 1 s |
| 620 | a00b9de | 921-923 | **98.72%**, **97.30%**, 99.59% | 104-109 µs, 14 µs | 14, 3, 7 s |
| 630 | ff55637 | 731-733 | 99.79%, 99.80%, 99.36% | 97-104 µs, 13 µs | 1-2 s |

At 630 replicas the three log nodes use 6 cores and the two gateways 0.8. At the median an accept takes 3.7 ms. The simulator holds
seeds 921 to 923 at 620 replicas, and its minimum is 604. `vireo plan` recommends 653, because a seed whose
bursts coincide needs more.

**These figures need a machine that keeps its CPUs.** The host has other tenants, and **steal** is the time that the virtual CPUs
waited for it during a run, out of about 2,800 core-seconds. Each run above started after a short CPU probe had found little steal,
and no such run is left out. The runs that missed lost their deadlines in episodes of seconds. Our unconfirmed explanation is the leader's
dispatcher, a single thread that is nearly saturated in a burst. Seed 922 missed in its 52nd and 53rd seconds in all three runs of a00b9de
and not at 0e1ae36, just after a burst of 71,500 requests/s, so a regression is not ruled out. The simulator gives both commits the same
result on that seed. With 1,012 s of steal, even 800
replicas had 54% on time (58a6e05). The one run at 600 replicas had 94.02% in its worst stream (94723d7, 25 s of steal).

A ten-minute run at 630 replicas (`--duration 600s --seed 756`, commit 94723d7, 13 s of steal, no probe) held: the worst stream had 99.38% on
time, with no election and no violation in 36 million requests. By the minute, 1,200 to 3,000 requests were queued; the last minute had
the most, and a second in which only 66% were on time. The three log nodes' memory grew from 4.5 to 4.8 GiB, which is
what their retained outcomes take, and grows until the retention period ends.

### Other workloads on one machine

On the same kind of machine, with no violation. Each is one run at commit ff55637 unless it says otherwise.

| workload, replicas | steal | result |
| --- | --- | --- |
| `drift`, 750, seeds 721-723 | 3-4 s | Holds on all three: worst stream 99.91%, 99.87%, 99.92% |
| `throughput`, 96, commit a00b9de | 22 s | Holds 150,000 requests/s in one cell, with none late. Log nodes 55 µs and gateways 19 µs per request; 51 and 10 µs at ff55637, with 1 s of steal |
| `herd`, 100,140,200,135,130,125, commit a6ea968 | 17 s | Holds; worst second 99.96% |
| the same for 12 s, with and without its first crash | 24 s, 3 s | In the second after the crash, the mean extract queue is 0.99 times that without it |
| `overload`, 270 | 1 s | 99.88% of the worst stream's accepted requests are on time, and 99.91% of the worst other stream's offered ones during the flood. At least 20,655 requests/s are on time at triple load. Refusals: 1.0 ms at p50, 3.8 ms at p99.9, 11.5 ms at most |
| the same at commit a00b9de | 10 s | 99.80% of the worst stream's accepted requests are on time. Refusals: 1.0 ms at p50, 5.3 ms at p99.9, 9.1 ms at most |

Leader faults at 60,000 requests/s, with 4 s and 1 s of steal. The targets are 500 ms and 2 s.

```sh
vireo bench --workload failover --replicas 720    # commit a6ea968
vireo bench --workload partition --replicas 720
```

| fault | accepts resume | 99% of new requests on time again |
| --- | --- | --- |
| leader killed | 105 ms | 0.2 s |
| leader paused | 312 ms | 1.6 s |
| leader cut off | 314 ms | 0.4 s |
| follower killed | not interrupted | not interrupted |

At commit a00b9de, with 65 s of steal, accepts resumed 84 ms after the kill and 288 ms after the pause, and requests were on time again
after 0.9 and 0.4 s.

A leader's fault costs 13,000 to 25,000 requests their deadline or their admission. In the `failover` run the killed leader's
restart on the same machine cost 2,000 more.

### Planned changes

The reference on 662 replicas, which is 5% more than 630. One run per row, at commit cfa0827, after the probe for steal. No run
had a violation or a failed request. The target is 99% in both columns.

```sh
vireo bench scenario NAME --workload reference --replicas 662 --duration DURATION --seed SEED
```

| scenario | duration, seed | steal | on time during the change | worst stream, whole run |
| --- | --- | --- | --- | --- |
| `replace-workers`: all of `extract`, 5% at a time | 25 s, 904 | 1 s | 99.98% | 99.88% |
| `restart-nodes`: three log nodes, two of them while they led, and two gateways | 60 s, 906 | 1 s | 99.91% | 99.71% |
| | 60 s, 901 | 139 s | **95.49%** | **89.23%** |
| `replace-member`: the leader | 60 s, 905 | 2 s | 99.73% | 99.74% |
| | 60 s, 902 | 64 s | **98.30%** | 99.10% |
| `add-stream` | 20 s, 903 | 2 s | 100.00% | 99.93% |
| `ramp`: 20% to 100% load, following `desired_replicas`; commit a00b9de | 120 s, 907 | 11 s | 99.90% | 99.34% |

A leader's stop made 100 to 3,500 requests late on a quiet
machine. A follower's restart or replacement cost no more than the usual misses.

Of seven slightly earlier runs of the two leader scenarios, without the probe, four held. Two runs of `replace-member` missed widely
with little steal, for a reason that we did not find; see the journal.

### Faults

`chaos.json` sends 15,000 requests/s with poison documents for 110 s. It kills, pauses and cuts off the leader, wipes and
rolls back a follower, and kills, pauses or cuts off gateways and workers. Measured at commit 85e7e24 on one 32-core
virtual machine, two clusters at a time, at raised priority beside other tests.

```sh
vireo bench --workload chaos --replicas 220 --seed 711
```

| seed | steal | on time, of 1.65 million offered | late | failed | refused | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 711 | 20 s | 97.92% | 27,572 | 3,426 | 3,325 | 0 |
| 712 | 20 s | 98.11% | 25,106 | 2,775 | 3,217 | 0 |
| 713 | 6 s | 98.53% | 17,405 | 3,424 | 3,428 | 0 |
| 714 | 6 s | 98.48% | 18,369 | 3,301 | 3,510 | 0 |
| 715 | 5 s | 99.10% | 9,634 | 2,294 | 2,906 | 0 |
| 716 | 5 s | 98.95% | 12,156 | 2,500 | 2,620 | 0 |
| 717 | 14 s | 98.63% | 16,342 | 2,241 | 4,008 | 0 |
| 718 | 14 s | 98.66% | 15,716 | 3,217 | 3,229 | 0 |
| 719 | 155 s | 98.33% | 21,068 | 2,485 | 3,954 | 0 |
| 720 | 159 s | 98.39% | 17,824 | 2,667 | 6,059 | 0 |

All ten meet the target: one outcome for every accepted request, and 95% on time. The only elections were the three that the
faults forced. Of the failures, 85 to 91% are `effect_unknown`, from `at_most_once` batches that a fault left in doubt; the rest
are poison documents. A run's refusals took 6 to 21 ms at p99.9, so six runs of the ten missed the 10 ms target.

| fault, over the ten runs | accepts resume | 99% on time again |
| --- | --- | --- |
| leader killed | 48 to 112 ms | 0.1 to 1.0 s |
| leader paused | 267 to 293 ms | 0.4 to 0.7 s |
| leader cut off | 262 to 326 ms | 0.4 to 1.3 s |
| follower rolled back, which copies its old files on the shared disk | | 0.3 to 1.7 s |
| gateway paused | | 0.1 to 0.2 s |
| follower wiped, gateway killed, or workers killed, paused or cut off | | at once |

**Two further runs missed 95%**, at commit fad8b4b, which has the same cluster code. They ran beside `.ci/run`, at a load average of
up to 140 and with 251 s of steal. Seeds 722 and 723 had 81.26% and 80.42% on time, and no violation.

At commit cfa0827, seeds 821 to 823 had 98.92%, 99.18% and 99.18% on time and no violation, with 89 to 150 s of steal. The
audit of that commit also ran on 12 separate machines.
