# The reference on separate machines

## Problem

On one machine a hop costs a fraction of a millisecond. The goal is to hold the reference at 800 replicas with a real
network between all nodes. This entry describes the design before [the dispatchers](dispatchers.md). The current figures are in [docs/performance.md](earlier-figures.md#separate-machines);
this entry has the bottlenecks in the order in which they were found.

Every stage's result returns to the leader before the next stage gets it. A request therefore pays six round trips between
leader and workers, two commits, and the path from client to leader and back. Setup alone takes 50 ms of the tightest
deadline's 150. For a quarter of the reference on 200 replicas, the simulator gave those streams 99.8% on time at a 2.5 ms
round trip and 4 ms commits, 98.0% at 3 and 5 ms, and 78% at 4.4 and 6.4 ms. One millisecond per hop decides the result.

The machines are VMs on hosts with other tenants, and their traffic passes through a tunnel on their own cores. The same run
can give 99.9% or 70% on time a minute apart, so variants were alternated, and only large differences mean anything.

## First attempt: 66% on time

Each row is one run of 14 s at 60,000 requests/s with 800 replicas, on machines of 8 cores.

| step | layout | on time | what limited it |
| --- | --- | --- | --- |
| 1 | one cell; 160 sleeping workers on each of five machines | 46.0% | the leader sent 323 MB/s and its 8 cores were 81% busy. Accepts took 57 ms |
| 2 | three cells sharing the three log machines | 49.0% | two leaders were elected on one machine, which sent 216 MB/s. Accepts took 46 ms |
| 3 | four cells on twelve log machines | 71.1% | a leader sent 85 MB/s. The round trip from a worker machine was 12 to 14 ms |
| 4 | as 3, with 8 burning workers on each of 100 machines | 66.2% | round trips of 13 to 27 ms, and stages 1.086 times slower than modelled: the tunnel has no core of its own |
| 5 | as 4, sleeping | 76.0% | round trips of 7 to 15 ms from a machine that was 97% idle |

Steps 1 to 3 ran 85dff17, and steps 4 and 5 ran 230ea91.

- **Bytes.** A request costs its leader about 6 KB of outgoing traffic with 256-byte payloads. Each of six stages
  is sent the payload, the key and the previous output, and two followers are sent every record.
- **Wrong guess: packed workers.** After step 3 the long round trips were blamed on 160 workers sharing one tunnel.
  Step 5 shows the same delay from an idle machine, which points to the leader's side. That machine was 71% busy,
  27 points of it stolen by the host. TCP's estimate includes delayed acknowledgements, so it overstates a hop.
- **More cells** relieve the leaders but shrink the pools. Six cells and 975 replicas gave 91.3%, with every
  deadline above 200 ms at 99.3% or more. That run changed both numbers, so neither gain is known by itself.

## Second attempt: measure the hop itself

TCP's estimate could not say where the time went. A private build logged three delays at the leader: **hop**, from a batch's
dispatch to its result, less the worker's own time; **commit**, from a proposal's opening to its commit; and the transit that
the gateway reports. An echo program ran beside each run as a control. Unless a line says otherwise, the load is one cell with a
quarter of the reference on 200 sleeping workers, and a figure is the median, or median/p99, in ms.

### 6. The leader's host

The echo alone, at 400 messages a second, took 1.6 to 2.1 ms from most VMs of 1, 2 and 4 cores, and 2.0 to 3.8 ms from those of
8 cores, in step with the steal that each reported. Between two quiet VMs of one core it took 1.3 to 1.9. The first attempt had used
only the largest size.

Under load the hop follows the steal of the leader's machine, whatever the product does:

| leader's machine | steal, cores | hop | commit | on time |
| --- | --- | --- | --- | --- |
| 8 cores | 0.5 | 4.4/15 | 6.4/33 | 83.6% |
| the same, 90 s later | 1.7 | 7.4/22 | 12.8/38 | 70.2% |

Steal changes by the minute. In one run the fifth best of 190 machines in a probe had 1.95 cores of steal a minute later.

### 7. The leader's cores

Machines of 4 cores were quieter, but too small: a leader and its tunnel keep 2.8 busy, and its threads then waited 2.3 to 2.9
core-seconds per second for a core. Three alternating pairs, with steal at or below 0.16:

| leader's cores | hop | commit | on time |
| --- | --- | --- | --- |
| 4 | 6.5, 7.1, 8.5 | 5.5, 8.6, 8.3 | 72.6%, 70.3%, 65.5% |
| **6** | 2.5, 2.8, 2.7 | 2.9, 3.6, 3.8 | 99.0%, 99.9%, 99.4% |

This was the largest single gain, and it needed no code.

### 8. The leader's heap

Spikes of 20 to 50 ms in both delays lined up with the leader's collections, one every 1.5 to 2.5 s.

**Wrong guess: the collector itself.** With `GOGC=off` the p90 of commits rose from 9-11 ms to 18-22. The host backs a VM's
memory on first use, at 3.8 s per GiB or 7.5 ms per huge page, and takes free memory back within seconds. A heap reaches new
pages just before each collection, and a profile showed the leader spending 0.16 cores in those faults. Two runs without
huge pages showed no clear gain.

`--reserve-heap-mib` touches the heap at the start and sets the collector's goal to that size, so the heap neither grows nor is
collected often. A memory limit would be simpler, but near one the runtime keeps returning pages. Three alternating pairs:

| | hop, p99 | commit, p99 | on time |
| --- | --- | --- | --- |
| without | 9.4, 14.2, 13.8 | 17.1, 17.9, 20.0 | 97.6%, 93.3%, 87.7% |
| 1 GiB reserved | 10.9, 6.6, 8.2 | 17.0, 7.9, 10.4 | 94.9%, 99.8%, 98.9% |

It is off by default, because a local cluster would need gigabytes to start.

### 9. Burning workers

A burning worker did not lengthen the hop (2.8 and 3.0 against 3.0 and 3.8 asleep, on 50 machines of one core). It ran slower
than modelled, which costs as much as missing replicas:

| workers on a machine | measured over modelled time |
| --- | --- |
| 1 on 1 core | 1.07 |
| 4 on 4 cores | 1.10 |
| 1 on 1 core, with the fix below | 1.05 |
| 5 on 6 cores, with the fix | 1.04 |
| 6 on 6 cores, each pinned to its core | 1.02 |
| **5 on 6 cores, each pinned** | 1.01 |

Each worker made 2,000 context switches a second. Reading the thread's CPU clock through an ordinary system call woke the Go
runtime's monitor, which then polls every 20 µs; `rawio.ReadThreadCPUTime` does not. The rest is the guest kernel, which packs
threads onto few cores unless they are pinned. Lowering the workers' priority changed nothing.

### 10. Load per leader

With all of the above, 800 burning workers still gave only 68.5% in three cells, 74.8% in four and 80.7% in five. One leader in
four had a hop of 3.0. On the others commits queued for up to 300 ms, although steal was below 0.4: a busy host cannot carry a
leader's 90 MB/s. Those runs also had their logs on the slower volume of the next table. On one busy machine, with the root disk:

| share of the reference | sent | hop | on time |
| --- | --- | --- | --- |
| a quarter | 90 MB/s | 6.9/21 | 71.5% |
| **an eighth** | 45 MB/s | 4.8/13, 3.8/9 | 81.3%, 99.5% |

Small pools cost far less than that. At a 3 ms round trip the simulator gives the 150 ms streams 99.4% in a quarter's pool and
98.8% in an eighth's. Eight cells, with sleeping workers at the full rate, gave 95.6% and 96.0% with two gateways, 99.2% with
four, and 99.75% with a gateway on each client's machine, which saves a round trip. In both of the worse runs one leader had 0.8
cores of steal.

### 11. What remains: the slowest of eight leaders

The final series, with burning workers, gave 97.4% and 93.8% at 800 replicas, against 66.2% in the first attempt. Each cell
follows its own leader's host. In the worse run six leaders had a hop of 2.3 to 3.7, and the two with 0.8 cores of steal had 5.7. At
those delays the simulator gives the 150 ms streams 96 to 99.7% in the six cells and under 8% in the two: 75.7% in all, against 79.7%
measured. More replicas do not buy that time back, and 960 gave 97.4%. More cells make each leader faster, but make a slow one among
them more likely. With no deadline under 200 ms the layout held in five runs of five, with sleeping workers.

Gateways are exposed in the same way. A remote one whose machine lost 2.3 cores to steal came with refusals of 115 ms at p99.9; with
gateways on the clients' machines they took 10.4 ms.

### What did not help

| hypothesis | test | result |
| --- | --- | --- |
| BBR's pacing, or its window | cubic and reno on every socket, twice each | hop 4.4 and 7.4 with BBR, 7.0 and 6.1 with cubic, 7.5 and 4.2 with reno, each in step with steal. |
| slow start after idle, delayed ACKs | echo on 192 connections, 64 B against 8 KB, at 3 messages a second on each | 3.0 against 3.3 |
| waking a halted vCPU | idle-priority spinners on every core | the echo's median stayed at 3; its p99 rose from 7-10 to 15-16 |
| our threads compete with the tunnel | read the tunnel's run-queue time; pin the nodes away from it; give them idle priority | it waits 0.1 s per second; neither change gained |
| fewer Go threads | `GOMAXPROCS` of 2 and 3 | worse: hop 5.0 to 13.5 |
| fsync blocks the VM's network | the log on tmpfs, on the root disk and on a slower volume | hop 2.4-2.5, 2.6-2.7 and 2.3-2.8; only commits changed: 2.8-2.9, 3.4-3.5 and 4.9-5.4 |
| fewer packets | one log entry per 2 ms instead of 0.75 ms | 9 to 17% fewer packets; at a quarter of the load commits were slower, 15-20 against 9 |
| the load generator's machine | its lag behind the schedule | 0.6 to 1.5 ms at p99 |

Compression was not tried: the simulated payloads are random bytes, and a gain on others would say nothing about real ones.

### Not built

1. Move the leadership away from a member whose machine is slow. One slow leader decides whether the whole cluster holds, and
   steal lasts long enough for a handover to pay. A follower has no measure yet of how it would do under a leader's load.
2. Send a stage's output straight to a worker that the leader has reserved for the next stage. It would save four one-way trips
   and a fifth of the leader's bytes, at the cost of late binding.
3. Let a client prefer the gateways that answer fastest.
4. Spread leaders over machines when cells share them; elections ignore placement.

## Faults

No rule was violated in any run. In the first attempt one result was worse than planned. Six seconds after a follower restarted from a
power loss, at 15,000 requests/s, it was still a learner, about 900 entries behind. The leader's power loss then
left one voter of two, and the cell refused everything for 3 s, until the leader's machine was back. That is the
specified behaviour for two failures in three members, but the catch-up was slow; later in the same run another
follower took 1.9 s. The cause was not found on those machines, and `vireo status --safe-to-stop` guards planned restarts
against it. The test was run twice more on later commits. In the first, each node voted again about 1 s after its restart. In both,
the cell lost its quorum only when all three nodes lost power.

Losing 98 of 975 workers did not lower the on-time share. Total queue length rose to about 2,700 at first, and to
11,700 during a burst of traffic nine seconds later; it was back at 1,500 within 3 s of their restart. The fault took
8 s to reach all 98 machines, so this is not a test of a simultaneous loss.

## The figures that release 16da6b6 published

**The reference does not hold on separate machines: at 800 burning replicas, 93.8 to 97.4% of requests are on time.** The misses
are those of the tightest streams, in the cells whose leader's host is busy with other tenants. With every deadline at 200 ms or more,
800 sleeping replicas held in five runs of five.
No run violated a safety promise.

The machines are AMD EPYC VMs on shared hosts, and their traffic passes through a tunnel on their own cores. Speeds vary by the
minute, and by up to a factor of two between VMs. Each row is one run of the [recipe](../docs/benchmarking.md#separate-machines), with TLS
and `--reserve-heap-mib` (768 on log nodes, 256 on gateways). Unless stated, the commit is 319c37f, with a trace of each delay added.

| role | machines, for 60,000 requests/s in 8 cells |
| --- | --- |
| leaders | 8 of 6 cores: those with the shortest round trip and the least steal in a probe of 183 |
| followers | 16, of 3 or 6 cores |
| workers, `--work burn` | 160 of 6 cores. Each worker is pinned to a core; at 800 replicas the sixth is left to the tunnel |
| load generators | 2 of 6 cores |
| gateways | *local*: one on each load generator's machine. *Remote*: 4 more machines of 6 cores |

A **hop** is the time from a batch's dispatch to its result, less the worker's own time. The column gives the range of the cells'
medians. The stages took 1.02 to 1.03 times their modelled time.

| policy | replicas | gateways | seed, measured | hop | on time | worst stream | 200 ms streams | 400 ms streams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `deadline` | 800 | local | 601, 60 s | 2.5-4.0 ms | 97.42% | 90.75% | 97.2% | 99.5% |
| `deadline` | 800 | local | 602, 60 s | 2.3-5.7 ms | 93.79% | 79.09% | 93.5% | 99.4% |
| `deadline` | 800 | remote | 603, 30 s | 2.2-7.5 ms | 87.30% | 59.79% | 81.8% | 97.8% |
| `deadline` | 960 | local | 604, 30 s | 2.3-5.0 ms | 97.37% | 90.25% | 98.6% | 100.0% |
| `tiers` | 800 | local | 601, 15 s | 2.7-6.5 ms | 44.17% | 0% | 0% | 65.0% |

`tiers` ran with its default parameters and refused 25%; eight cells leave it very small pools. In the remote run, one gateway's
machine lost 2.6 of its 6 cores to steal.

The same layout with local gateways, 800 sleeping workers on 96 machines of one core, and shorter deadlines raised to a minimum.
Each run measured 30 s, at commit 2df9f83 without the trace. These hosts were quieter than those above.

| shortest deadline | seeds | on time | worst stream | holds |
| --- | --- | --- | --- | --- |
| 150 ms, unchanged | 615 | 97.99% | 92.66% | no |
| 200 ms | 613, 614, 616 | 99.94%, 99.94%, 99.84% | 99.70%, 99.70%, 99.30% | yes |
| 250 ms | 611, 612 | 99.98%, 99.96% | 99.88%, 99.87% | yes |

### Replicas against round trip

The simulator's fewest replicas for one of eight cells, times eight, on three seeds. The jitter is that of a quiet leader.

```sh
jq '.streams[].rate /= 8' workloads/reference.json > eighth.json
vireo sim --workload eighth.json --seed 601 --runs 3 --find-minimum --replicas 100 --round-trip 3ms --commit-delay 4ms --jitter 0.4
```

| round trip, commit delay | 2, 3 ms | 2.5, 3.3 ms | 3, 4 ms | 3.5, 4.5 ms | 4, 5 ms | 5, 6 ms |
| --- | --- | --- | --- | --- | --- | --- |
| replicas | 800 | 816 | 864 | 896 | 1,008 | none up to 7,168 |

No minimum was measured, so the check is of the on-time share at 800 replicas. Each cell was simulated with its measured median
hop and commit delay, and `--jitter 0.5`. The simulator does not vary a delay over time, so it misses a leader's bad seconds.

| seed | on time, simulated | measured | 150 ms streams, simulated | measured |
| --- | --- | --- | --- | --- |
| 601 | 99.1% | 97.4% | 97.5% | 92.0% |
| 602 | 93.3% | 93.8% | 75.7% | 79.7% |

### Refusals

One stream at ten times its rate, on top of the peak. Both placements miss 10 ms at p99.9, the local one narrowly. The remote run
had the faults below, and a gateway whose machine lost 2.3 cores to steal.

| gateways | refusals | p50 | p99 | p99.9 | maximum |
| --- | --- | --- | --- | --- | --- |
| local | 319,249 | 1.2 ms | 6.3 ms | 10.4 ms | 12.5 ms |
| remote | 269,870 | 5.0 ms | 71 ms | 115 ms | 129 ms |

### Faults

The first three rows are one run at 60,000 requests/s on 800 burning replicas, with remote gateways. None of its 3.5 million requests
failed or stayed unknown, and 2,091 were refused as `unavailable`. Before the faults, 81 to 87% of each second's requests were on time.

| fault under load | result |
| --- | --- |
| power loss of a machine with five workers, for 5 s | 83 to 91% of each second's requests on time |
| power loss of a leader's machine | a new leader within 0.3 s. The cell's queues drained in about 7 s. The other seven cells had no election; 6 to 9% of their requests were late in each of the three seconds before, and 3 to 6% in the three after |
| a leader partitioned for 5 s | a new leader within 1.3 s of the partition's start, which itself took up to 2.4 s to reach every machine. No other cell had an election |
| power loss of each of three log nodes in turn, then twice of all three (one cell, 15,000/s, all four effect modes, 2df9f83) | no accepted request lost, of 1,201,634 sent; 4,396 ended as `effect_unknown`. After a loss of all, a leader was scheduling 0.4 and 0.1 s after the last node was listening |
| 1,000 machines: 975 workers start (5e8bc0a) | all joined within 3 s |
| 98 of those lose power, within 8 s, and restart together (5e8bc0a) | no election and no failure; on-time share 90.1 to 91.6% in 3 s windows, against 89.7 to 92.2% before. Queued requests peaked at 11,700, against a mean of 1,300 before |

### Many cells

`large.json` at half and at all of its rate, for 12 s, with sleeping workers on 120 machines of 2 cores, followers of 2 cores, and a
local gateway for each 30,000 requests/s. Neither run holds. The first row is the reference's first run above. A leader on these VMs
spends over a core whatever its load, so the log nodes' CPU per request falls as a cell's rate rises.

| requests/s | cells | replicas | on time | worst stream | log nodes, per request | gateways, per request |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 8 | 800 | 97.42% | 90.75% | 377 µs | 25 µs |
| 150,000 | 15 | 1,980 | 97.75% | 89.52% | 293 µs | 39 µs |
| 300,000 | 24 | 3,960 | 89.17% | 58.10% | 247 µs | 42 µs |

## The choices that mattered

| choice | reason |
| --- | --- |
| on shared hosts, a cell for each 15,000 requests/s with its members on different hosts, and a dispatcher for each 10,000 | a leader on a busy host delays its whole cell, and a stage can use only the best host that it has. Each further cell costs CPU |
| machines of their own for log nodes and dispatchers, with two to three times the cores that they use | steal or a full run queue doubles every hop |
| workers that host several stages | each stage through which a batch continues saves a round trip, and takes one host out of the path |
| enough cells that a leader uses well under its network's capacity | it sends each payload, checkpoint and result to every follower, and once more to a dispatcher or a gateway |
| enough memory for the default heaps | a growing heap stalls a node on VMs whose memory is backed on first use, and so does each collection |
| a gateway on each busy client's machine | it saves a round trip, and refusals do not cross the network |
| each CPU-bound worker pinned to a core | an unpinned one took 2 to 3% longer |
