# Partitions

**Problem.** Every leader, dispatcher and worker of a stage talked to all others. Three times the cluster had 6.7 times the connections, and a batch's results
scattered over all cells. The reference's size is affordable, so a larger cluster should repeat that size.

## Where a cell's partition is stored

| option | result |
| --- | --- |
| a list in the chain | A host needs its partition before it can ask any leader, so the topology needs it anyway |
| **`topology.json`, and `AddedCell.partition` for a cell that a node's file lacks** | Chosen. A missing key means 0, so earlier clusters are one partition. Cell 0 copies the value from the new log nodes' greeting, so `cell add` cannot contradict `cell init` |

A host greets only a leader that announces its own partition, so files that disagree cost a cell its hosts instead of joining two pools.
The coordinator, placement and plans needed no change: they follow from which leaders a host hears. Hosts and planners get reserved rates scaled to the partition's share of the keys.

## Balancing the workers

| option | result |
| --- | --- |
| each worker hashes its name | No state, but a stage of 130 workers in four partitions is off by 15%, and one of two workers leaves partitions without any |
| one elected balancer, such as cell 0's leader | Needs links from it to every partition, and a successor when partition 0 is the one that is lost |
| **every coordinator computes the same targets, and gives away only its own workers** | Chosen. The gateways already link to all leaders, so they relay the loads: no new connection and no election |

Workers are grouped by their set of stages, not by stage. Otherwise each of a machine's six stages would move it for the same shortage.

Every active cell has an equal share of the keys, so the base target is the share of cells. Targets in proportion to `desired_replicas` alone would let a partition with a fault
and a backlog drain the others. It may only borrow half of their surplus.

A worker connects to its new partition before it leaves the old one. With the opposite order, a partition that gateways reach but workers do not would have swallowed the fleet in halves.

### What was wrong at first

| guess | what happened | now |
| --- | --- | --- |
| `desired_replicas` is the need at any time | After keys moved, the old partition still held its peak of 30 s and the new one had none: 40 workers settled at 30 and 10 | nothing is lent for 30 s after keys move or a coordinator changes |
| a repeated order may select the same workers | Workers that had fled an unreachable partition were the newest, so they were always the ones sent back | one that has not left within 3 s goes last |
| the claims between shards suffice for a worker that serves several partitions | They are 100 ms apart, see below | 20 ms or four round trips, and the first claim during a batch wins |

`demo` in the simulator, scaled, with few workers for `classify`. The table has the share of all requests on time, from one seed:

| load | workers, partitions | one pool | claims after 100 ms | after 20 ms | and first claim wins |
| --- | --- | --- | --- | --- | --- |
| 0.15 | 2, 3 | 100% | 95.9% | 99.9% | 99.9% |
| 0.15 | 1, 2 | | 91.4% | 100.0% | 100.0% |
| 0.6 | 3, 4 | | 92.8% | | 97.7% |
| 0.6 | 2, 3 | 99.9% | 76.7% | 81.2% | 79.9% |
| 0.15, `--delays shared` | 1, 3 | 99.9% | 75.7% | 78.5% | 75.5% |

The last two rows are a miss, and their 99th percentile got worse with short turns: from 2 to 4 s, and from 1.4 to 16 s. Each partition counts the whole worker, so it admits
too much and forms batches that are too small. I tried counting a shared slot in admission by the partition's share of the keys. At load 0.6 with 2 workers, 99.4% of the
accepted requests were then on time instead of 92%, but only 55% of all instead of 80%, and in the last row 61% instead of 76%. It was not kept: the dispatcher's batch sizes have to know of the sharing too.

## Dispatchers and the chart

A dispatcher has a flag, and a default from the number in its name. Balancing them would need a rule for hosts that start together, and they are few.
The chart divides by `cellsPerPartition` instead of a count, so that existing cells keep their partition when `log.cells` rises. It prepares new cells before the upgrade,
because `helm --wait` runs later hooks only once the new pods are ready. For the same reason a dispatcher of an unregistered partition reports ready.
`scripts/test-kubernetes` added two cells as a new partition under load in 32 s.

## Measurements

| cells, dispatchers, workers | partitions | connections | idle platform cores |
| --- | --- | --- | --- |
| 2, 6, 200 | 1 | 692 | 0.29 to 0.31 (twice 1.8 and 3.0 on the saturated machine, not explained) |
| 10, 30, 1,000 | 3 | 4,464 and 4,572; with shared standbys 4,370 and 4,412 | 1.35 to 1.43 |
| 4, 12, 400 | 1 | 2,063 | 0.59 |
| 20, 60, 2,000 | 5 | 9,472 | 2.34 |

Five times the cluster has 4.6 times the connections if it starts from a full partition. From 200 workers it has 6.3 times, which misses the limit of 6: the default keeps
320 slots in a partition, so those are larger than the small cluster. A worker there has 3.3 links instead of 2.7, since its stage has spare dispatchers.
I expected 5.3 from putting adjacent standbys on one spare host. It gained 3%, because dispatchers that join one by one keep the roles that they have.

`large` in the simulator with 16 cells, 24 dispatchers and 16 gateways, one seed each:

| replicas | delays | warm-up, duration | partitions | all on time | worst stream |
| --- | --- | --- | --- | --- | --- |
| 3,600 | shared | 4 s, 5 s | 1 | 99.93% | 99.48% |
| 3,600 | shared | 4 s, 5 s | 4 | 99.84% | **98.71%** |
| 4,000 | shared | 8 s, 15 s | 4 | 99.96% | 99.65% |
| 3,600 | local | 8 s, 15 s | 4 | 99.99% | 99.88% |

These runs have no message costs, so they show what smaller pools lose, and not what less traffic gains.

`bench scenario add-partition` on `demo` with 60 replicas had no refusal or failure, and 98.4% and 98.8% on time during the change, against 99.8% for `add-cell`.
Only about 20 of the late requests fell in the move. Most came in a later burst, which two pools of 30 absorb less well than one of 60.

## The cost at wire version 4

On one 32-core machine, with idle clusters of `vireo up --workload reference`:

| cells, dispatchers, workers | partitions | TCP connections | cores of log nodes, dispatchers and gateways |
| --- | --- | --- | --- |
| 2, 6, 200 | 1 | 300 | 0.6 |
| 10, 30, 1,000 | 3 | 1,330 | 1.4 |

Under the reference's load, eight cells with 18 dispatchers take about 2.2 times the platform CPU of one cell, so add cells only as the traffic needs them.

`vireo sim --workload large --cells 16 --dispatchers 24 --gateways 16 --warmup 8s --duration 15s` runs 300,000 requests/s in four partitions. In one run each, the worst stream had
99.88% on time with `--replicas 3600`, and 99.65% with `--replicas 4000 --delays shared`.

## The goals on one machine, at 602d3f38

The machine was shared, at load averages of 120 to 190, and the clusters had a raised priority. One run each unless stated.

| idle: cells, dispatchers, replicas | connections | platform cores | five times the size: connections, cores |
| --- | --- | --- | --- |
| 2, 6, 200 and 10, 30, 1,000, on machines | 340, 1,447 | 0.70, 3.58 | 4.3, 5.1 times |
| 4, 12, 400 and 20, 60, 2,000, on machines | 553, 2,762 | 1.27, 5.67 | 5.0, 4.5 times |
| the first pair with a process per replica | 828, 4,622 | 1.08, 3.82 | 5.6, 3.6 times |

The last row had 6.3 times before. Its large cluster has not improved; the small one had more connections in this run.

3,300 worker processes, released at one moment on 32 cores, and then three coordinators killed in turn. The time is that from which every cell counted every worker for 2 s.

| cells, partitions, dispatchers | steal, cores | all serve | elections, handshake timeouts | a killed coordinator settles |
| --- | --- | --- | --- | --- |
| 4, 1, 12 | 0 | 11.0 s | 0, 0 | 0.43, 0.11, 0.48 s |
| 20, 5, 30 | 12.7 | **29.9 s** | 7, 1,911 | **6.0**, 1.3, 0.40 s |
| 20, 5, 30 | 18.3 | **not in 50 s** | 20, 4,671 | |

So the goals of 15 s and 2 s are met only with all 32 cores. Five partitions never ran without steal, so its part and theirs cannot be told apart.

Limits with real processes: 20 cells in five partitions, 20 gateways, and the Go SDK's hash ranges. Results per second over 15 s, without a flood, with one that fits, and with one of which 75% is refused:

| stream | offered | results |
| --- | --- | --- |
| `max_rate: 10` | 300 | 10.1, 10.0, 8.6 |
| `max_rate: 10` | 5 to 7 | all, 99%, all |
| `max_rate: 200` | 600 | 199.7, 199.7, 199.5 |
| `reserved_rate` of 20, 150 and 150 | 200, 600, 130 | at least 99.8% of each in every run |

The last row shows only that a reservation is a floor. `TestLimitsAndReservationsHoldOverSixteenCellsAndGateways` counts the reserved requests themselves, now also with hash ranges, and its worst error is 9%.

`vireo sim --workload large --replicas 3200 --machine-cores 16 --cells 10 --partitions 5` holds for 20 s with the built-in costs: the worst stream has 99.80 and 99.85% on seeds 4401 and 4402.
It has 99.89% for 12 s on seed 4403 with the [higher costs of a second machine](platform-costs.md#a-second-calibration).

**`vireo plan --workload large --machine-cores 16 --compare=` misses five minutes** on a quiet 32-core machine. Its recommended layout was sized after 106 s, at 617 replicas per partition.
The search with one stage per slot had simulated ten fleets after 241 s, and was stopped at 305 s and 27 CPU-minutes. Each of its splits depends on the previous failure, so it uses about five cores. A run's profile is flat, with 7% at most in one function.
Dropping that layout under `--compare=` would meet the goal only by answering less, and was not done.
