# Layouts and noise on shared VMs

## Problem

At e93dc19 the worst stream had 55 to 64% on time with burning workers, and up to 99.4% with sleeping ones on other hosts. Totals could not say what a layout or a change was worth.
All runs here traced one request in 32. A cell's members were a third of the platform's machines apart, in case consecutive VMs share a host; that was not tested by itself.

## Every run

Each group of rows is one set of VMs. Shares are the worst stream's, or with an asterisk those of the traced 150 ms requests. [Performance](earlier-figures.md#separate-machines) has the nine runs of the fifth set, of 258 VMs.

| VMs | commit | workers | cells, dispatchers | run | steal | on time |
| --- | --- | --- | --- | --- | --- | --- |
| 128 | e93dc19 | decode burns | 4, 12 | 800, seed 1001, which has a burst of 70,000 requests/s | 24 | 87.0% |
| | | | 6, 12 | the same | 29 | 82.3% |
| | | | 4, 4 | fused 750 | 19 | 91.9% |
| | | | 4, 12 | 800, with fewer threads | 22 | 82.1% |
| 140 | drafts | decode burns | 6, 18 | 800 at a flat 63,600 requests/s, with the variants below | 18, 17 | 99.0%*, 98.6%* |
| 210 | with the choice of workers | all burn | 6, 18 | 800, seed 1001 | 30 | 83.6% |
| | | | 8, 6 | fused 750, of which 107 for index, which saturated in bursts | 29 | 83.9% |
| | | | 8, 12 | 800, seed 1002 | 21 | 94.3% |
| 253 | 3ef7a5f | sleep | 6, 18 | 800 | 36 | 83.1%* |
| | | | | with paused dispatchers | 28 | 98.66% |
| | | | | three dispatchers, three log nodes and one machine's workers stopped for good | 30 | 87.4% |
| | | | 12, 24 | `large` at half its rate | 53 | 49.1% |
| | | | 4, 6 | fused 710 for ten minutes, at the same time as those | 14 | 96.4% |
| 95 | c67a71f | sleep | 8, 8 | fused 750 | 20, 30, 19 | 98.79, 98.00, 98.75% |
| | 72bba09 | | | in turn with those | 20, 21, 21 | 99.47, 96.52, 99.37% |

## Variants within one run

Hosts change by the minute, so two runs compare badly. Instead every process switched among eight variants each 3 s, by the wall clock, under a flat load. One run of 96 s then gives each variant four periods.

| variant | mean latency of the 150 ms streams, against 117 to 118 ms |
| --- | --- |
| every coalescing interval doubled | 120.5 ms |
| every interval at 0.4 times | 116.7 ms |
| pings every 12 ms instead of 4 | no difference |
| one or four threads in dispatchers, two or six in log nodes | no difference |
| no direct reports to the leaders, instead of those under 12 round trips of slack | no difference |
| direct reports under 40 round trips | the two reports take 3.0 ms instead of 4.6, so the limit became 20 |

By mistake the control variant set the price to its minimum, and the next one paid for the backlog. Those two were ignored, apart from the reports' time.

## A disturbance every two seconds

On 210 and 253 VMs, misses came with a period of 2.0 s. For a third of a second every trip took half as long again, also to idle machines. Nothing in the product has that period, and the tunnel
sends about one keepalive to every other VM in it, so its cost grows with the square of their number. Above 256 VMs it connects only the pairs that talk. The published runs therefore used 258, with four workers per
VM instead of five, and the one that was checked showed no such period. **Much of their gain over 55 to 64% belongs to the layout and the hosts:** the previous release rose too, from 42 to 65% to 89 to 96%.

## A new leader's handshakes

The fused runs were worse than the unfused ones, although they have eight trips fewer. Within 0.6 s of a leadership transfer, 6 to 10% of their tight requests were late, against 0.5 to 0.8% otherwise, and there was a transfer every 3 s.
Unfused runs showed no difference. All 750 fused workers send reports to the leaders, against 241, and they dialled a new one within 200 ms.

That link only carries copies, so they now take up to 3 s. Near transfers, the late share fell from 3.2, 5.8 and 3.0% to 1.1, 3.7 and 1.2%. Links to every member would avoid the handshakes, but each worker would keep 24 alive.

## Left

- **Refusals decide the worst runs.** In the runs with 95.97% and 96.52%, one stream lost about 1.7 points to refusals. The cause was not traced.
- Single links between two VMs stall for 100 to 350 ms, about every other second among the traced requests, with all of their connections at once. That is about a tenth of the misses. A worker gets no acknowledgement for what it forwards, so it cannot send it another way.
- A leader leaves a host 3 to 4 s after its steal rises, and at times all three members have steal.
- The simulator has no leadership transfers, so it could not have shown the handshakes.

## The published figures of the fifth release

**On busy shared VMs, 800 replicas hold the reference on one seed of three.** The worst stream has 96.0, 98.9 and 99.2% on time, and 4fdd9d6 96.1, 88.7 and 96.3%.
Every stream of 300 ms or more held in all six runs at c67a71f. No run violated a safety promise; the last stage's effects were not checked.

*Fused* is a layout of earlier releases, in which five stages ran as one; [machines](../docs/stages.md#machines) have replaced it.
The machines are AMD EPYC VMs on shared hosts, with a round trip of about 2 ms. Their traffic passes through a tunnel on their own cores. They
were taken as they came, and the runs follow the [recipe](../docs/benchmarking.md#separate-machines).

| role | machines | settings |
| --- | --- | --- |
| log nodes | 24 of 8 cores, in eight cells. 4fdd9d6 had four cells | `--reserve-heap-mib 2000` |
| dispatchers | 18 of 8 cores, or 8 if fused. 4fdd9d6 had 16, with `GOMAXPROCS=2` | `--reserve-heap-mib 2000` |
| gateways | 6 of 8 cores | `--reserve-heap-mib 2000` |
| workers, `--work burn` | 202 of 5 cores | each pinned to a core; they took 1.02 times the modelled time |
| load generators | 6 of 6 cores | `GOGC=1000` |

Each cell below gives the seeds 7001, 7002 and 7003. The configurations ran in turn for 30 s each, at commit c67a71f with one request in 32 traced. The splits are not
those of `vireo plan`: they follow the utilization in earlier runs. **Steal** is the number of cores that the platform's machines waited for. It and the cores in use lack one machine's record.

| configuration | worst stream on time | all requests | refused | median and p99.9 of the 150 ms streams | platform cores in use | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 4fdd9d6, `100,140,180,144,123,113` | 96.13, 88.71, 96.33% | 99.17, 96.77, 98.96% | 0; 337; 1 | 119 to 127, 279 to 557 ms | 42 | 19, 21, 20 |
| 800: `103,137,176,143,124,117` | 95.97, 98.85, **99.16%** | 99.46, 99.70, 99.80% | 1,043; 0; 0 | 116 to 120, 200 to 318 ms | 68 to 70 | 29, 29, 29 |
| 750: `632,118 --fuse decode..redact` | 95.72, 97.52, 97.52% | 99.07, 99.30, 99.41% | 0 | 109 to 114, 264 to 360 ms | 53 to 59 | 28, 19, 22 |

Most misses of the fused runs came when 750 workers connected to a new leader at once, which they no longer do.

The hosts decide the result. Other sets of VMs gave as little as 83% at 800 replicas; this file lists every run. These are single runs with sleeping workers at commit 3ef7a5f, on such a set:

| run | steal | result |
| --- | --- | --- |
| the [planned](earlier-figures.md#planned-deployments) 710 fused replicas in four cells, with six dispatchers and default settings, for ten minutes | 14 | **Misses:** the worst stream has 96.4%, in the reports of three of six load generators. Streams of 300 ms or more hold |
| 800 replicas; every 5 s, another of the 18 dispatchers is paused for 200 ms | 28 | **Misses:** 98.66% |
| `large` at half its rate, 150,000 requests/s, on 2,000 replicas, 12 cells and 24 dispatchers | 53 | **Misses:** 49%, and 86% of all requests |
