# Comparisons with the previous release

Unless stated, each series ran two commits alternately on one 32-core virtual machine that did nothing else. No run violated a safety promise.

## The final commit

The final commit here is 25024aea; only the fix of the claims, 93cf8776, changed the product afterwards. Each of the three series had a fresh 32-core virtual machine that did nothing else (AMD EPYC, with the highest CPU weight on a shared host).
Every run is listed, and none was repeated. Steal is the time that the machine's CPUs waited for the host during a run. Misses are bold.

**The final commit missed `herd` in two runs of three, `wide` in one of three, and `reference` at 640 in both warm-up runs.** `throughput` missed at 150,000 and 200,000 requests/s, and held 180,000.
None of these misses was traced. Only those of `herd` coincide with much steal.

### Against 6f4d295

The commits ran alternately, the older one first. CPU is per accepted request, and the platform is the log nodes, dispatchers and gateways. The worst stream's share is of its offered requests.

```sh
vireo bench --workload reference --replicas 640 --duration 15s --seed SEED
taskset -c 0-15 vireo bench --workload reference --replicas 640 --duration 15s --seed SEED
vireo bench --workload wide --replicas 680 --duration 15s --seed SEED
vireo bench --workload reference --replicas 680 --cells 8 --dispatchers 18 --duration 15s --seed SEED
```

| run, seeds 98101 to 98103 | commit | worst stream on time | accepted | platform, µs | workers, µs | steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `reference`, 640 | 25024aea | 99.65, 99.88, 99.92% | 100% | 90, 87, 78 | 38, 37, 34 | 1, 0, 0 |
| | 6f4d295 | **0.84**, 99.54, 99.59% | 78.5, 100, 100% | 202, 172, 170 | 139, 100, 101 | 167, 3, 1 |
| on 16 cores | 25024aea | 99.71, 99.88, 99.86% | 100% | 78, 85, 79 | 33, 36, 34 | 0, 0, 0 |
| | 6f4d295 | **1.59, 0.63, 18.81%** | 68.6, 80.8, 82.7% | 181, 157, 154 | 98, 89, 88 | 8, 0, 0 |
| `wide`, 680 | 25024aea | 99.82, **97.75**, 99.91% | 100, 99.99, 100% | 89, 97, 91 | 62, 65, 64 | 0, 0, 0 |
| | 6f4d295 | **0.12, 0.56, 2.37%** | 60.1, 78.2, 76.8% | 293, 259, 261 | 263, 227, 236 | 71, 1, 1 |
| eight cells, 680 | 25024aea | 99.85, 99.68, 99.91% | 100, 99.99, 100% | 180, 189, 182 | 47, 49, 48 | 2, 3, 1 |
| | 6f4d295 | **0.01, 0.01, 0.03%** | 37.6, 51.8, 49.4% | 775, 602, 631 | 227, 165, 161 | 35, 3, 0 |
| warm-up: `reference`, 640, seed 98100 | 25024aea | **98.94%** | 99.99% | 100 | 44 | 2 |
| | 6f4d295, with two elections | **8.38%** | 75.3% | 229 | 165 | 73 |

| between nodes, per request, at 25024aea | bytes | TCP segments |
| --- | --- | --- |
| `reference` | 6,165; 6,205; 6,197 | 0.43, 0.44, 0.43 |
| `wide` | 6,208; 6,238; 6,199 | 0.53, 0.56, 0.53 |
| eight cells | 6,359; 6,398; 6,372 | 1.00, 1.05, 1.04 |

### Against 16da6b6

The first command above, in the same way.

| run | commit | worst stream on time | accepted | platform, µs | workers, µs | steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `reference`, 640, seeds 98111 to 98113 | 25024aea | 99.84, 99.77, 99.88% | 100% | 91, 89, 86 | 41, 39, 38 | 1, 1, 0 |
| | 16da6b6 | **0.00**, 99.86, 99.83% | 76.3, 100, 100% | 113, 118, 117 | 118, 76, 74 | 444, 2, 3 |
| warm-up, seed 98110 | 25024aea | **98.96%** | 100% | 91 | 41 | 5 |
| | 16da6b6 | **71.73%** | 97.1% | 137 | 92 | 176 |

### Timing promises

25024aea alone, after each of its timed runs against 16da6b6, on the seeds 98111 to 98113.

```sh
vireo bench --workload reference --replicas 800 --duration 20s --seed SEED
vireo bench --workload drift --replicas 800 --duration 25s --seed SEED
vireo bench --workload herd --replicas 100,140,200,135,130,125 --seed SEED
vireo bench --workload overload --replicas 270 --seed SEED
```

| run | worst stream's accepted requests on time | all offered requests on time | refusals | their p99.9 | steal, s |
| --- | --- | --- | --- | --- | --- |
| `reference`, 800 | 99.87, 99.97, 99.98% | 99.99, 99.99, 100.00% | 0 | | 4, 2, 1 |
| `drift`, 800 | 99.37, 99.88, 99.98% | 99.90, 99.98, 100.00% | 0 | | 19, 0, 0 |
| `herd` | **96.53, 91.41**, 99.94% | **96.83, 97.23**, 99.99% | 78,727; 18,723; 0 | **11.5, 13.2 ms** | 102, 53, 2 |
| `overload`, 270 | 99.62, 99.61, 99.42% | 69.70, 70.49, 69.03% | 627,267; 612,113; 650,477 | 4.7, 4.4, 5.0 ms | 1, 1, 3 |

### Throughput, faults, interfaces and planning, at 3b823863

These ran once each, **before the final commit**. Outside tests and documents, 25024aea differs from 3b823863 only in internal/storage/ledger/pebble.go.
The simulations ran first, and there was no other warm-up. For the higher rates, FILE is a copy of workloads/throughput.json with every stream's rate scaled.

```sh
vireo bench --workload FILE --replicas 96 --duration 15s --seed SEED
vireo bench --workload chaos --replicas 220 --seed 98214
```

| run | seed | cells | worst stream on time | all requests on time | refused | platform and workers, µs per offered request | steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `throughput`, 150,000/s, its default | 98211 | 1 | **98.26%** | 99.55% | 2,171 | 73, 14 | 1 |
| 180,000/s | 98212 | 2 | 100.00% | 100.00% | 0 | 83, 14 | 6 |
| 200,000/s | 98213 | 2 | **79.11%** | **85.99%** | 302,619 | 70, 12 | 7 |
| `chaos`, 220, whose target is 95% | 98214 | 1 | 98.31% | 99.41% | 2,614 | 228, 84 | 1 |

Of the 1,651,274 requests of `chaos`, none stayed unknown and 455 failed: 307 with `stage_error`, 144 with `effect_unknown` and 4 with `attempts_exhausted`. It had three elections.

The gateways' CPU per result, with 40 streams, and in parentheses with 400. Steal was 1 s, and no request was late or refused. A 256 KiB submission also cost the log nodes 18 to 19 ms.

```sh
go test ./integration -run '^$' -bench Interface -benchtime 2s
```

| interface | 256 B, µs | 4 KiB, µs | 256 KiB, µs |
| --- | --- | --- | --- |
| SDK submit | 11.6 (12.3) | 39 (45) | 1,455 (1,522) |
| HTTP POST | 133 (135) | 226 (221) | 1,756 (1,748) |
| SDK get | 5.5 (5.6) | 16 (18) | 648 (601) |
| HTTP GET | 104 (102) | 140 (133) | 1,067 (916) |

The four simulations and the plan ran side by side for 361 s, with 277 s of steal, which does not affect their results. **600 replicas do not hold these seeds.**

```sh
vireo sim --workload reference --seed 98201 --runs 3 --replicas REPLICAS
vireo plan --workload reference
```

| replicas | worst stream on time, seeds 98201 to 98203 |
| --- | --- |
| 600 | **97.17**, 99.69, 99.53% |
| 606 | **97.63**, 99.71, 99.71% |
| 615 | 99.51, 99.81, 99.80% |
| 625 | 99.82, 99.88, 99.90% |

| the plan's policy | replicas | saving of `deadline` |
| --- | --- | --- |
| `deadline` | 685 (90,117,159,113,111,95) | |
| `tiers`, a chain per class of deadline | 949 | 28% |
| `silo`, a chain per team | 1,312 | 48% |

The lower bound is 490. The plan advises two cells on six machines of 4 cores, two gateways of 2 cores, and no dedicated dispatcher.

## Machines against 6f4d295

[Performance](earlier-figures.md#one-machine) has the measured runs of 21869a08. Its warm-up runs of `reference`, seed 84300, gave 46.6% for 6f4d295 (208 and 137 µs, 5 s of steal) and 99.91% for 21869a08 (91 and 38 µs, no steal).
**Two misses had no steal to explain them, and were not traced:** four cells at 93.6% and eight cells at 77.2%, both with under 0.5% refused.

An earlier series at f5f609b6 had no baseline and no warm-up. It found the refusals that outlasted their cause ([accounts](accounts.md)), and the [cost of cells](cell-cost.md). No run had a violation.

| run | seed | worst stream | accepted | platform, µs | workers, µs | steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `reference`, 640 | 71100, 71101, 71102 | 64.81, 99.29, 98.93% | 74, 100, 100% | 158, 104, 99 | 64, 40, 39 | 7, 1, 0 |
| on 16 cores | 71100, 71101 | 99.40, 99.41% | 100% | 97, 98 | 37, 37 | 0, 0 |
| `wide`, 680 | 71100, 71101 | 99.65, 99.62% | 100% | 112, 109 | 69, 68 | 3, 1 |
| eight cells | 71100, 71102 | 63.48, 81.14% | 75, 92% | 388, 329 | 70, 60 | 53, 11 |
| `throughput`, 96 | 71100, 71102 | 100% | 100% | 80, 80 | 14, 14 | 13, 6 |

## bb1ebb6 against 6f4d295

Commit bb1ebb6 and the previous release, 6f4d295, ran alternately on the seeds 62200 to 62202, at 800 replicas for 20 s and at 640 for 15 s.
**800 replicas hold the reference; 640 leave no margin, and no fleet holds it under heavy steal.**

```sh
vireo bench --workload reference --replicas 640 --duration 15s --seed 62200 --slots 8
```

| `reference` | commit | worst stream on time | platform CPU, µs | workers' CPU, µs | steal, s |
| --- | --- | --- | --- | --- | --- |
| 800 | bb1ebb6 | 99.97, 99.89, 99.88% | | | at most 5, 3, 9 |
| | 6f4d295 | **90.13**, 99.97, 99.95% of the accepted | | | at most 33, 2, 40 |
| 640 | bb1ebb6 | 99.63, 99.69, 99.36% | 171, 175, 181 | 99, 101, 105 | 1, 2, 2 |
| | 6f4d295 | 99.72, 99.24, 99.60% | 168, 165, 178 | 99, 97, 104 | 7, 1, 10 |
| 640, with 8 [slots](../docs/stages.md#slots) per worker | bb1ebb6 | 99.75, 99.62, 99.01% | 156, 159, 166 | 67, 69, 72 | 0, 1, 1 |

## 8f2c289 against 6f4d295

The question was whether history IDs, first-sent times, two time bounds, retries and the first quotas had cost the reference its margin. The host was busy for the first two seeds,
so only the third compares like with like. The series was repeated at bb1ebb6; docs/performance.md has that. Shares are those of the worst stream's accepted requests, and steal covers a seed's three cases.

| seed | commit | steal, s | `reference`, 800 | `reference`, 640 | `overload`, 270 | its refusals' p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| 51100 | 6f4d295 | 1,978 | 0.00% | 59.87% | 98.44% | 20.0 ms |
| | 8f2c289 | 388 | 81.26% | 98.16%, with 20% of all refused | 99.13% | 9.7 ms |
| 51101 | 6f4d295 | 421 | 83.63% | 15.24% | 99.47% | 5.6 ms |
| | 8f2c289 | 80 | 93.52% | 99.42% | 99.56% | 5.1 ms |
| 51102 | 6f4d295 | 2 | 99.99% | 99.26% | 99.50% | 4.9 ms |
| | 8f2c289 | 15 | 99.97% | 99.69% | 99.51% | 5.4 ms |

On the quiet seed the host counted 6% more CPU for 8f2c289. At bb1ebb6 the platform's CPU per request was 2 to 6% above that of 6f4d295, with one slot per worker.

## 6f4d295 against 05b570c

"This release" is 6f4d295's line of commits.

The previous release, 05b570c, and this one ran alternately: the first three cases at commit 5798112 on the seeds 106301 to 106303, `drift` and `herd` at 5874f01 on 106101 to 106103, and the last two at 5e64b29 on 106201 to 106203.
Steal is the sum over a seed's cases. **On 16 cores neither release keeps 99% of the accepted requests on time, and nor does either under heavy steal.** 640 replicas leave no margin for the reference; 800 hold it. This release uses 7 to 8% more of the machine's CPU.

```sh
vireo bench --workload reference --replicas 640 --duration 20s --seed 106301
taskset -c 0-15 vireo bench --workload reference --replicas 800 --duration 20s --seed 106301
```

| run | release | worst stream's accepted requests on time | refusals | their p99.9 | steal |
| --- | --- | --- | --- | --- | --- |
| `reference`, 800 | this | 99.89, 99.02, 99.86% | 0 | | 4, 18, 11 s |
| | previous | **95.22**, 99.96, 99.93% | 0 | | 9, 6, 2 s |
| `reference`, 640 | this | 99.13, 99.54, **98.95%** | 0 | | |
| | previous | 99.33, 99.67, 99.75% | 0 | | |
| `reference`, 800 on 16 cores | this | **97, 89, 90%** | 267,343; 296,323; 313,453 | **19, 27, 28 ms** | |
| | previous | **45, 8, 23%** | 111,844; 88,861; 1,531 | **96, 107, 155 ms** | |
| `drift`, 800, for 25 s | this | 99.82, 99.64, 99.86% | 0 | | 10, 21, 4 s |
| | previous | 99.75, 99.92, **98.44%** | 32; 0; 0 | **17 ms** | 10, 17, 6 s |
| `herd`, 100,140,200,135,130,125, at full length | this | 99.67, 99.65, 99.96% | 1,457; 0; 0 | 7.0 ms | |
| | previous | 99.95, 99.96, 99.99% | 0 | | |
| `overload`, 270, at full length | this | **93.96**, 99.33, 99.62% | 644,000 to 825,000 | **20**, 5.4, 5.8 ms | 1,066; 3; 2 s |
| | previous | **98.66, 98.78, 96.47%** | 666,000 to 700,000 | 7.4, 5.3, **11 ms** | 11, 6, 619 s |
| `reference`, 640 | this | **82.34**, 99.75, 99.76% | 400,991; 0; 0 | **39 ms** | |
| | previous | 99.79, 99.60, **64.50%** | 0; 0; 231,627 | **28 ms** | |

## 2605d0a9 against 6f4d295

A fresh 32-core machine, alternating, 15 s each. Seed 95300 warmed it: 99.85% and 92 µs for 2605d0a9 without steal, and 43.01% and 203 µs for 6f4d295 with 8 s. [The manual](earlier-figures.md#one-machine) has the seeds 95301 to 95303.
The platform's cost is unchanged since 21869a0, which had 91, 91 and 89 µs on other seeds, with 99.36, 99.80 and 99.85% on time. Eight cells had 207, 205 and 192 µs there, with 99.15, 99.84 and 77.17%, and four cells 152, 149 and 144 µs, with 93.59, 99.67 and 99.60%.
