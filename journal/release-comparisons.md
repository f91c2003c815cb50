# Comparisons with the previous release

Unless stated, each series ran two commits alternately on one 32-core virtual machine that did nothing else. No run violated a safety promise.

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
