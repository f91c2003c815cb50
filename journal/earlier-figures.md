# Figures of earlier commits

These stood in [the manual](../docs/performance.md) at 33aa53ff. Each names its commit; "this release" and "the present code" mean 33aa53ff or shortly before.

## Separate machines

**On busy shared VMs, 799 cores do not hold the reference, and 918 just miss it.** Those are slots plus the cores of all platform machines. Each worker machine has one spare core beside its seven slots, which is not counted.
No run violated a safety promise; the effects were not checked.

The machines are AMD EPYC VMs on shared hosts, with a round trip of about 2.6 ms. Their traffic passes through a tunnel on their own cores. They
were taken as they came, and the runs follow the [recipe](../docs/benchmarking.md#separate-machines) with default settings, for 20 s after 8 s.

| role | machines |
| --- | --- |
| log nodes | 12 of 4 cores, in four cells |
| dispatchers | 6 of 3 cores |
| gateways | 4 of 3 cores |
| workers, `--work burn` | 103 or 120 of 8 cores. They took 1.05 to 1.06 times the modelled time |
| load generators | 4 of 6 cores |

The build is commit 282c66f with bdc1d32, and the seeds are 92001 to 92003. **Steal** is the number of cores that the platform's machines waited for.

| slots | total cores | worst stream on time | all requests | median of the 150 ms streams | platform cores in use | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 721, on machines that host all stages | 799 | 95.1, 97.5, 90.1% | 99.1, 98.8, 96.9% | 121 to 127 ms | 21 to 22 | 10, 7, 7 |
| 840, the same | 918 | 98.7, 97.8% | 99.5, 99.4% | 111 ms | 21 | 7, 10 |
| 840, one stage per slot | 918 | 50.6% | 87.6% | 137 ms | 27 | 9 |
| 840, the previous release 6f4d295 | 918 | 46.3% | 87.0% | 133 ms | 31 | 9 |

**`large` does not hold.** On 241 such VMs, with five times that platform and 3,680 sleeping slots, its worst stream had 45% on time and all requests 83%, in one run. The platform used 147 cores, and the gateways limited it.
In a second run a tenth of the machines failed at peak. None of 7.2 million requests failed or stayed unknown, and the effect feed was right.

The hosts decide the result: busier sets of VMs gave the reference 46 to 85% with sleeping workers. The journal has [every run](machines-on-vms.md), and [where the time goes](time-on-vms.md).
*Fused* below is a layout of earlier releases, in which five stages ran as one.

### Refusals

Measured with 4fdd9d6. One stream at ten times its rate for 6 s, on top of the peak, with 800 fused replicas and a gateway on each load generator's machine. The 342,994 refusals of one
run took 1.2 ms at p50, 8.1 ms at p99 and **17.7 ms at p99.9, which misses the 10 ms**. The slowest took 26.6 ms.

### Power loss

One run at commit a3b8e1b, with 800 fused replicas in four cells. The machines stayed down. Of 1,816,726 requests, 1,139 were refused, and none failed or stayed unknown.
Seconds without a fault ranged from 87% to 100% on time, so these figures are rough.

| machine that lost power at peak | all requests on time, by second, until 99% |
| --- | --- |
| one of four dispatchers | 96%, 85%, 87% |
| five workers, beside an unrelated change of leader | 89%, 98% |
| the leader that coordinates | 96%, 89% |

## One machine

The whole cluster and the load generator share one 32-core AMD EPYC virtual machine, whose memory was written once before the runs.
**Steal** is the time that its CPUs waited for the host during a run. No run violated a safety promise.
All flags but those shown have their defaults, so `vireo bench` starts a dispatcher for each eight cores, from two up to one per stage and a spare. It does so above 200,000 stage
visits/s or 400 MB/s of outputs per cell. Machines that host all stages get fewer: one for each 100,000 visits/s that begin a batch. Platform CPU is that of the log nodes and dispatchers, plus that of the gateways.

Commit 2605d0a and the previous release, 6f4d295, ran alternately on the seeds 95301 to 95303, after one run each to warm the machine. The rows of 21869a0 and their baselines had the seeds 84301 to 84303. This release's default fleet is
[machines](../docs/stages.md#machines) of 16 slots that host all stages; the previous one ran a process per replica. CPU is per accepted request.
**640 replicas hold the reference on two seeds of three, and 800 on all. Several cells on one machine cost more.**

```sh
vireo bench --workload reference --replicas 640 --duration 15s --seed 95301
```

| run | commit | worst stream on time | platform CPU, µs | workers' CPU, µs | steal, s |
| --- | --- | --- | --- | --- | --- |
| `reference`, 640 | 2605d0a | 99.79, **97.94**, 99.83% | 92, 91, 86 | 39, 38, 36 | 0, 0, 0 |
| | 6f4d295 | 99.70, **98.18**, 99.67% | 181, 180, 172 | 105, 106, 100 | 1, 3, 1 |
| `reference`, 800 | 2605d0a | 99.95, 99.97, 99.98% | | | at most 1 |
| `reference`, 640, on 16 cores | 21869a0 | **98.92**, 99.87, 99.88% | 94, 89, 89 | 37, 36, 37 | 0, 0, 0 |
| | 6f4d295 | **0.1, 7.5, 38.9%** | 156, 153, 148 | 91, 83, 82 | 0, 0, 0 |
| `wide`, 680 | 21869a0 | 99.08, 99.67, 99.88% | 101, 102, 97 | 66, 67, 63 | 0, 0, 0 |
| | 6f4d295 | **0.2, 0.2, 0.2%** | 309, 267, 265 | 264, 231, 236 | 5, 3, 1 |
| `reference`, 680, `--cells 8 --dispatchers 18` | 2605d0a | 99.77, **98.84**, 99.86% | 199, 197, 182 | 52, 51, 48 | 3, 1, 0 |
| | 6f4d295, seeds 84301 to 84303 | **0.0, 0.0, 0.0%** | 759, 635, 572 | 226, 164, 154 | 11, 1, 1 |

A request of `reference` moves 6.2 KB in 0.47 TCP segments between nodes. With `--slots 1` at 760 replicas, a6a60a83 moved 10.6 KB in 1.2, and its workers took 90 to 105 µs.

These were measured at earlier commits, on three seeds each. [The journal](release-comparisons.md) has their baselines and the other runs.

| run | commit | worst stream's accepted requests on time | refusals | their p99.9 | steal |
| --- | --- | --- | --- | --- | --- |
| `overload`, 270, at full length | 8f2c289 | 99.13, 99.56, 99.51% | 660,000 to 692,000 | 9.7, 5.1, 5.4 ms | at most 388, 80, 15 s |
| `drift`, 800, for 25 s | 5874f01 | 99.82, 99.64, 99.86% | 0 | | at most 10, 21, 4 s |
| `herd`, 100,140,200,135,130,125, at full length | 5874f01 | 99.67, 99.65, 99.96% | 1,457; 0; 0 | 7.0 ms | at most 10, 21, 4 s |

[The journal](platform-load.md#fewer-dispatchers) has an earlier series, on another machine.

The other workloads were measured at earlier commits, with at most 4 s of steal unless stated:

| workload, replicas | commit, seed | result |
| --- | --- | --- |
| `throughput`, 96, for 15 s, with 13 and 6 s of steal | f5f609b, 71100 and 71102 | Holds 150,000 requests/s, all on time. Platform CPU per request is 80 µs |
| `gray`, 720 | 41240f8, 2002 | Holds: worst stream 99.77% |

**`throughput` does not hold 200,000 requests/s** with default settings; 180,000 held in one run of 7 s. Three replicas write 4.75 KB per request, so that machine's one disk allows about 235,000. [The journal](throughput.md) has the runs.

### Beside NATS JetStream

Measured before the dispatchers, with six free stages on 16 cores of that machine, with three replicas, fsync before every acknowledgement, and 7 s of measurement. JetStream
ran a closed loop of 8,192 requests with consumer state in memory, three times. Its CPU is that of the servers alone.

| system | requests/s | CPU per request |
| --- | --- | --- |
| JetStream, one stream per stage | 8,100 to 10,900 | 1,164 to 1,629 µs |
| JetStream, one stage, so two durable writes | 67,100 to 69,700 | 162 to 167 µs |
| Vireo, `throughput`, one run | 150,000 offered, 97.5% on time | 52 µs for log nodes and gateways |

Vireo's 16 cores also ran its 96 workers and the load generator, and were too few to hold the workload.

## Slots

CPU per request of `reference` at a quarter of its rate, with `vireo bench --replicas 176` and the flag of each row, on eight cores of a busy shared virtual machine. Each cell has three alternating runs of 8 s.
The worst stream had 45 to 99.0% on time there. The small load overstates the platform's cost.

| layout | workers, µs | log nodes and dispatchers, µs |
| --- | --- | --- |
| `--slots 1` | 73, 63, 57 | 133, 111, 90 |
| `--slots 16` | 42, 47, 42 | 112, 119, 116 |
| `--machine-cores 4` | 34, 37, 37 | 92, 91, 105 |
| `--machine-cores 16` | 28, 25, 28 | 93, 82, 95 |

## Stages and the Python client

Measured on one 32-core virtual machine with Python 3.11, beside other work at a load average near 80.

The time that the platform adds to one batch, from the leader's send to its receipt of the result. The stage returns its
input, and each item has a payload and an input of the stated size. Each figure is the median of three runs.

```sh
go test ./internal/node/httpstage -run '^$' -bench StagePath -count 3
```

| stage | 1 × 256 B | 64 × 256 B | 64 × 4 KiB | 16 × 256 KiB |
| --- | --- | --- | --- | --- |
| Go SDK | 0.07 ms | 0.5 ms | 3.2 ms | 28 ms |
| Python, through `vireo worker --handler-url` | 1.1 ms | 2.5 ms | 7.4 ms | 65 ms |

A service that answers in JSON instead of MessagePack takes about 210 ms in the last column.

One client process against six free stages with 256 B results, at commit 4588e88. Each cell is one 2 s run, and gives
requests/s, the median latency, and the client's CPU per request. Give the Go program the `url` and `token` of
`data/cluster.json`.

```sh
vireo up --workload throughput --replicas 12 --data-dir data &
python3 python/benchmarks/measure_clients.py data team-01
VIREO_TOKEN=TOKEN go run python/benchmarks/measure_go_client.go URL team-01
```

| client | open calls | 256 B | 4 KiB | 256 KiB |
| --- | --- | --- | --- | --- |
| Go SDK | 1 | 110, 8.4 ms, 1,400 µs | 122, 8.0 ms, 1,330 µs | 74, 13 ms, 2,210 µs |
| Python `Client` | 1 | 110, 8.8 ms, 1,280 µs | 96, 9.9 ms, 1,310 µs | 72, 13 ms, 1,430 µs |
| Go SDK | 64 | 5,990, 10 ms, 120 µs | 4,610, 13 ms, 130 µs | 900, 64 ms, 550 µs |
| Python `AsyncClient` | 64 | 3,030, 20 ms, 310 µs | 2,670, 23 ms, 340 µs | 940, 62 ms, 520 µs |

A Python process is limited by its one core to about 3,000 requests/s; run more processes for more.

## Planned changes

One run each on [one machine](#one-machine), at commit 020b126. The fleet held in all four, and no request was refused.

```sh
vireo bench scenario add-stage --workload reference --replicas 662 --duration 40s --seed 5201
```

| scenario | seed | all requests on time during the change | worst stream in the whole run | steal |
| --- | --- | --- | --- | --- |
| `add-stage` | 5201 | 99.97% | 99.59% | 3 s |
| `remove-stage` | 5201 | 99.72% | 99.68% | 12 s |
| `reorder-stages` | 5202 | 99.98% | 99.58% | 0 s |
| `add-cell` | 5202 | 99.96% | 99.26% | 3 s |

A restart of all nodes ran once at commit 41240f8, with 1 s of steal. The other scenarios have not been measured with dispatchers.

```sh
vireo bench scenario restart-nodes --workload reference --replicas 662 --duration 40s --seed 2003
```

The fleet held: the worst stream had 99.29% on time, and no request failed. In the worst second, 94% were on time.

## TLS

Node-to-node traffic always uses TLS, so every figure on this page includes it. It adds about 2 µs of CPU to a small message,
both ends together, and about 1.2 µs per KiB to a large one (`go test ./internal/protocol/transport -run '^$' -bench . -cpu 4`).

TLS between clients and a gateway is off on loopback. At 60,000 requests/s of 256 B through the Go SDK, in three alternating
runs, a gateway on six threads used 17.7 to 21.9 µs of CPU per request without it and 20.8 to 23.5 µs with it.

## Outcome store and effect feed

Measured on one 32-core virtual machine beside other work, at a load average of 30 to 100. The log nodes share its one disk.

Replication and storage without the scheduler: three processes at 80,000 requests/s, in 1,070 entries of 56 KiB a second. Three
alternating runs of each commit, without steal. The command is newer than 52fbae6, and was copied into it.

```sh
go run ./internal/storage/ledger/ledgertest/commitbench -warmup 3s -duration 10s
```

| commit | commit time, p50 | p90 | p99 | a follower's CPU per request |
| --- | --- | --- | --- | --- |
| 52fbae6 | 3.02, 2.26, 2.50 ms | 8.8, 7.7, 6.4 ms | 38, 23, 18 ms | 15.2-17.4 µs |
| 53f071b | 1.85, 1.68, 2.46 ms | 3.0, 2.9, 5.3 ms | 9.6, 6.3, 25 ms | 14.3-15.6 µs |

At commit 786a783, a follower that is restarted under that load (`-warmup 8s -duration 14s -fault restart`) votes again after 4.0 s.

One log node's ledger at 150,000 requests/s, with 256 B results, six stages and two 44 B effects each, in one run at commit 53f071b.

```sh
go test ./internal/storage/ledger -run '^$' -bench Store/retaining -benchtime 2250000x
```

| measure | value |
| --- | --- |
| CPU per request | 6.0 µs, of which 0.17 µs delays the reply |
| lookup of a new key, of a stored key | 1.1 µs, 45 µs |
| disk per retained outcome | 403 B, and 54 B for each effect |
| resident memory per retained outcome, from a run of 36 million at commit 1fe5e36 | 2.4 to 3.0 B |

One reader of a cell's feed through a gateway, in effects/s, from one run at commit 71dc7ea.

```sh
go test ./internal/node/pgsink -run '^$' -bench Feed -benchtime 1x
```

| reader | 44 B | 256 B | 4 KiB | 256 KiB |
| --- | --- | --- | --- | --- |
| Go SDK | 760,000 | 363,000 | 37,000 | 1,200 |
| PostgreSQL sink | 145,000 | 75,000 | 7,700 | 170 |

The reference on a prefilled store, with outcomes expiring as fast as they arrive. Fifty million outcomes
need 26 GB, which the members share until they diverge, and five minutes to write.

```sh
timeout 15 vireo up --workload reference --replicas 6 --data-dir data
go run ./internal/storage/ledger/ledgertest/prefill -outcomes 50000000 data/cluster/data/*/ledger
vireo up --workload reference --replicas 700 --data-dir data &
vireo bench --workload reference --target URL --cluster data   # "url" in data/cluster.json
```

| outcomes | commit | result |
| --- | --- | --- |
| 50 million | f26a92f | no election and no violation. The run had 252 s of steal and was 57% on time, about as much as with an empty store at such steal, so holding the deadlines is not shown |
| 10 million (5 GB) | ef80ea4 | at 800 replicas, a wiped follower votes again after 62 s, with no election |

## Request interfaces

The gateways' CPU per result, on 8 cores of a busy Xeon virtual machine, with two gateways, three log nodes, 40 streams and six free stages of two workers. Stage outputs and
results are as large as the payload. Each cell is one 2 s run of this release, and in parentheses one of commit 74e8567; equal runs differ by up to 30%. No request was late or refused.

```sh
go test ./integration -run '^$' -bench Interface -benchtime 2s
```

| interface | 256 B, 1,024 open calls | 4 KiB, 256 open calls | 256 KiB, 16 open calls |
| --- | --- | --- | --- |
| SDK submit | 14 µs (15) | 50 µs (49) | 1.4 ms (1.5) |
| HTTP POST | 91 µs (121) | 113 µs (172) | 1.6 ms (2.5) |
| SDK get | 6 µs (9) | 16 µs (20) | 0.5 ms (0.5) |
| HTTP GET | 62 µs (89) | 78 µs (125) | 0.9 ms (1.2) |

A small HTTP call costs the gateway seven to ten times as much as one through the SDK, mostly in net/http and system calls.
A 256 KiB submission also costs the log nodes about 15 ms of CPU, so send large documents through an [object store](../docs/uploads.md#cost).

With 1,024 callers of 256 KiB each and a 1 s deadline (`-bench LargePayloadFlood -benchtime 3000x`), most attempts are refused and memory
stays bounded, but some accepted requests are still late. Two runs at commit dbce485:

| interface | results/s | refusals per result | late | p99 | log nodes' memory | gateways' memory |
| --- | --- | --- | --- | --- | --- | --- |
| SDK submit | 203, 143 | 93, 127 | 3.8%, 8.2% | 1.4 s, 1.6 s | 1.4, 1.1 GiB | 161 MiB |
| HTTP POST | 225, 173 | 39, 47 | 0%, 0.03% | 0.78 s, 0.85 s | 1.3, 1.2 GiB | 214, 193 MiB |

At commit 4a68f04, two runs of the SDK row had 1.1% and 0.4% late.

## Faults

`chaos.json` sends 15,000 requests/s with poison documents for 110 s. It kills, pauses and cuts off the leader, wipes and
rolls back a follower, and kills, pauses or cuts off gateways and workers.

```sh
vireo bench --workload chaos --replicas 220 --seed 2103
```

The only run at commit fc1f56b had 1,146 s of steal, a quarter of [the machine](#one-machine). It violated no safety promise, and
**missed the target of 95% on time with 81.79%**. Of its 2,419 failures, 2,120 were `effect_unknown`. Accepts resumed 67 ms after the leader
was killed, 265 ms after it was paused, and 285 ms after it was cut off.

## Simulator

These figures do not depend on the machine. Unless stated, they are from commit 5df5b99, with admission and with the
[default delays](../docs/planning.md#what-the-simulator-models), which are those of one idle machine.
All but the planned deployments predate machines and the platform's CPU costs; the nearest flags of `vireo sim` are `--slots 1 --cost-factor 0`. A simulated second of the reference takes
about 1.5 s of CPU on a busy machine, and about twice that with four cells and eight dispatchers.

### Fewest replicas

The reference at full length, on three seeds that were not used for tuning. Its lower bound is 490. *Separate machines* adds the flags
`--cells 4 --dispatchers 8 --round-trip 2.6ms --commit-delay 5ms --jitter 0.5`, and *fused* is [an earlier layout](#separate-machines).

```sh
vireo sim --workload reference --seed 1201 --runs 3 --replicas REPLICAS
```

| delays | stages | holds | worst stream of each seed | largest fleet tried that misses |
| --- | --- | --- | --- | --- |
| default | six, at commit 61b66df | **606** | 99.60%, 99.25%, 99.60% | |
| default | fused | 594 | 99.03%, 99.22%, 99.26% | 592 |
| separate machines | six | 740 | 99.04%, 99.05%, 99.19% | 730 |
| separate machines | fused | 650 | 99.03%, 99.13%, 99.15% | 637 |

**The target of 600 is not met.** At commit 61b66df, 596 fused replicas just miss one seed (98.96%, 99.34%, 99.32%). The present code misses seed 1201 at 606, with 98.1%. The minimum depends on the seed, through
how far its bursts coincide, so size a fleet with [`vireo plan`](../docs/planning.md#vireo-plan), which chooses hard seeds.

At 606 replicas on seed 1202, the items take 442 replicas, setup 131, padding 5 and stalls 1, and 26 are idle. Full batches would need 47
for setup. The median 150 ms request ends after 130 ms.

The other workloads, by the same command at commit 61b66df. They ran at one size each, so their minima may be lower.

| workload | target | replicas | worst stream of each seed |
| --- | --- | --- | --- |
| `drift` | 750 | 700 | 99.59%, 99.36%, 99.61% |
| `aligned` | 255 | 232 | 99.47%, 99.25%, 99.41% |
| `noisy` | 247 | 220 | 99.35%, 99.20%, **98.99%** |
| `low-batch-gain` | 185 | 170 | 99.71%, 99.70%, 99.64% |
| `demo` | 26 | 25 | 99.60%, 99.58%, 99.40% |

### Planned deployments

`vireo plan --workload large --machine-cores 16 --compare=`, at commit 0d3e2aa5. Both layouts have ten cells in five partitions, two gateways and no dedicated dispatcher.

| layout | replicas | worker machines | platform cores | total cores |
| --- | --- | --- | --- | --- |
| all stages per machine | 3,120 | 195 | 68 | 3,188 |
| one stage per slot | 3,145 | 197 | 128 | 3,280 |

With all partitions simulated for 5 s on two further seeds, the first fleet gives the worst stream 99.67 and 99.61%. The plan took 39 minutes of CPU time on an overloaded machine, simulations ahead included.

The platform that `plan` advises for the reference, on worker machines of 16 cores. None of these has run on separate machines.

| delays | layout | cells | dispatchers | gateways | cores in use | cores of the machines |
| --- | --- | --- | --- | --- | --- | --- |
| `local` | all stages per machine | 2 | 0 | 2 | 4.8 | 16 |
| `local` | one stage per slot | 2 | 0 | 2 | 6.1 | 28 |
| `shared` | all stages per machine | 4 | 4 | 2 | 11.3 | 60 |
| `shared` | one stage per slot | 4 | 10 | 2 | 14.6 | 72 |

With `shared` and machines of 8 cores that host all stages, 746 replicas hold the planner's three seeds, and 718 do not. An earlier release's plan of 710 fused replicas [missed on real VMs](layouts-on-shared-vms.md), which were busier than `shared`.

For a quarter of the reference on machines of 8 cores, `plan` finds 165 replicas, so 21 machines. In `vireo bench` on 8 cores, with sleeping workers, they gave the worst stream 99.67, 99.87 and 99.24% on three seeds of 15 s.

### Baselines

The planner's fleet under each [policy](../docs/planning.md#policies), to within 1%, with each baseline's parameters searched. For the reference
it runs 14 s of one hard seed, with every cost raised by 1%, so compare these figures only with each other. They were simulated without
dedicated dispatchers, which `plan` now includes; those add about 1% to `deadline` and 0.4% to `tiers`.

```sh
vireo plan --workload reference --policy POLICY --compare= --fuse none --runs 1 --requests-per-run 840000
```

| `deadline` | `slack` | `tiers` | `priority` | `silo` | `fifo` |
| --- | --- | --- | --- | --- | --- |
| **635** | 763 | 826 | 889 | 1,250 | 1,570 |

### Recorded costs

The workload [`recorded`](../docs/workloads.md#recorded-documents) replays the times of real programs, which do not follow the predictor's
formula. Its lower bound is 95. The planner's fleets, on three seeds at full length, with tuned baselines:

```sh
vireo plan --workload recorded --policy POLICY --compare= --fuse none
```

| `deadline` | `slack` | `priority` | `tiers` |
| --- | --- | --- | --- |
| **112** | 118 | 124 | 129 |

So the saving over the best baseline is 5% here, against 17% on the reference. At commit 61b66df, 107 replicas (2,13,71,19,1,1) hold the seeds 1201 to 1203, with at
least 99.18% of the worst stream on time; the baselines have not been searched again. The error of the predicted batch time on seed 1202, which on the reference has a median of 4 to 7%:

| | `decode` | `scan` | `extract` | `classify` | `redact` | `index` |
| --- | --- | --- | --- | --- | --- | --- |
| p50 | 8% | 10% | 14% | 13% | 21% | 11% |
| p99 | 32% | 37% | over 100% | 92% | over 100% | 88% |

### Routes

The workload `routes` puts the reference's teams on five [routes](../docs/configuration.md#routes). Its lower bound is 449. At commit fd9f9bf, 583 replicas
hold, with at least 99.75% of the worst stream on time. On [one machine](#one-machine), that fleet held one run of 30 s with 99.73% (020b126, seed 5203).

```sh
vireo sim --workload routes --seed 921 --runs 3 --replicas 583 --duration 30s
```

The policies without admission, on 20 s of seed 921 alone. The baselines were tuned by hand over a few settings, so their minima may be lower.

| policy | holds | does not hold |
| --- | --- | --- |
| `deadline` | 530 | |
| `slack`, with additional replicas at the private stage | 660 | 635 |
| `tiers` | | 850 |
