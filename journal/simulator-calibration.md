# Calibrating the simulator against the traces of VMs

**Problem.** With `--delays shared`, the simulator held `reference` on 721 slots, which burning workers on VMs never have. Designs were ranked by it before machines were borrowed.

**Method.** A patch, which was not kept, made the simulator write the events of [the path trace](path-trace.md), so that one program cut both kinds of run into legs. The layout is that of
[the five traced runs](checkpoint-on-vms.md): 720 sleeping slots, four cells, six dispatchers and four gateways. The parameters were set by the legs of those runs, and none by a share on time.
The two runs of cc425922 came first, but the other three were in view, so the independent checks are two later runs on other VMs, and the runs with burning workers.

**The load generators' hosts are not modelled.** They belong to the client. In two runs, one of them had 27 and 45% of steal and most of the misses, and its requests are left out below.

## Leg by leg

Requests of 150 ms: median, p90 and p99 in ms. The simulator ran six seeds before and four after, with `--worker-steal 0.007`, which is what sleeping handlers lose.

| leg | cc425922 | the other three | later VMs | before | after |
| --- | --- | --- | --- | --- | --- |
| client > gateway, with its linger | 2.0, 3.4, 6.7 | 2.1, 3.7, 8.8 | 2.2, 3.6, 7.0 | 1.05 always | 2.15 always |
| gateway > leader | 1.0, 2.0, 5.2 | 1.0, 2.2, 5.5 | 1.6, 3.2, 8.3 | 1.1, 1.9, 5.7 | 1.1, 2.4, 6.1 |
| leader > first dispatcher, with its loop | 1.3, 3.2, 8.0 | 1.2, 2.6, 6.1 | 1.7, 4.5, 11.1 | 1.0, 1.9, 5.4 | 1.0, 1.9, 4.6 |
| its queue | 0.3, 2.8, 17.6 | 0.3, 2.2, 16.2 | 0.5, 3.6, 15.0 | 0, 1.4, 5.9 | 0, 1.5, 6.3 |
| dispatcher > worker | 1.1, 2.2, 4.9 | 1.0, 1.8, 4.9 | 1.2, 2.6, 6.4 | 1.1, 2.1, 5.5 | 1.1, 2.2, 5.0 |
| checkpoint's report | 3.5, 6.7, 12.7 | 3.6, 6.4, 10.4 | 2.3, 5.8, 10.2 | 3.3, 5.5, 10.6 | 3.6, 5.9, 8.9 |
| open entry | 0.8, 1.5, 2.1 | 0.8, 1.5, 2.2 | 0.8, 1.5, 2.1 | 1.0, 2.5, 3.4 | 0.7, 1.3, 1.4 |
| commit | 2.7, 5.1, 10.4 | 2.6, 4.5, 8.5 | 3.3, 6.3, 12.0 | 3.5, 5.1, 9.0 | 2.6, 5.1, 10.5 |
| the queue of `index` | 0.6, 3.4, 10.5 | 0.4, 3.0, 9.7 | 0.6, 3.8, 11.3 | 0.6, 3.2, 8.7 | 0.7, 3.4, 8.9 |
| gateway > client, with its linger | 2.0, 3.5, 7.2 | 2.0, 3.6, 8.4 | 2.0, 3.5, 7.4 | 1.1, 1.8, 4.6 | 2.2, 3.3, 6.1 |
| handlers | 85, 99, 113 | 84, 96, 108 | 83, 95, 107 | 83, 91, 108 | 83, 95, 108 |
| outside handlers | 30.1, 41, 69 | 29.7, 40, 60 | 32.8, 47, 75 | 28.1, 36, 56 | 28.5, 36, 54 |
| late | 1.5% | 0.6% | 1.9% | 0.4% | 0.3% |

**The totals hardly change, because the errors cancelled.** The checkpoint was 1.2 ms too dear, and so was the last commit, which favoured designs that hide a commit.

| error | correction |
| --- | --- |
| Commits were 0.8 ms too long | `--commit-delay 2.7ms`. Their recorded p10 is 1.8 ms |
| Trips had no floor, and the product derives its lingers from the shortest one. A recorded trip is 0.5 ms plus a log-normal part | `--fixed-share 0.45`, which neither jitter nor a busy host scales |
| The lingers of client and gateway were missing | `--client-linger 1ms`, each way. It is constant, although the real one shrinks near a deadline |
| Burning handlers take 1.05 times the modelled time | `--worker-steal 0.05`, divided between the machines by their factors |
| A host kept its load for a whole run, so the warm-up left the busy ones for good | `--host-interval 14s` |
| Periods of 50 to 500 ms stood in for both jitter and those changes | `--slow-share 0.05` instead of 0.12 |

## Slow hosts

All roles meet the same hosts: their steal ratio is 0.10 to 0.15 at the median and 0.53 to 0.59 at p90. That of log nodes has an autocorrelation of 0.94, 0.88, 0.78 and 0.58 after 1, 2, 4 and 8 s.
The share of 50 ms windows in which a host's trips took over twice, and over four times, its median:

| | VMs, two groups of runs | before | after, three seeds |
| --- | --- | --- | --- |
| leaders | 0.5 to 0.6%, 0.1% | 2.8%, 0.2% | 1.2%, 0.2% |
| dispatchers | 0.5 to 0.6%, under 0.1% | 5.4%, 1.6% | 0.5%, under 0.1% |
| gateways | 1.6 to 3.1%, 0.1 to 0.4% | 4.8%, 1.5% | 2.0%, 0.2% |

Leaders did leave busy hosts, six times in the five runs, but some only after 5 to 9 s: a follower's ratio overstates what it would be as the leader. The simulator applies their rule to a ratio that it
derives from each host's factor, and gives that ratio to the dispatchers, whose own rule moves the shards.

## The check with burning workers

The worst stream, and the median and p99 of the 150 ms streams, on the seeds of [set 11](machines-on-vms.md). A seed fixes the traffic, but not the hosts.

| slots | VMs | simulated |
| --- | --- | --- |
| 721 | 95.6, 76.6, 98.8%; 119 to 124 ms; 150 to 179 ms | 99.5, 99.1, 99.4%; 121 to 124 ms; 145 to 150 ms |
| 840 | 91.2, 99.6, 99.4%; 109 to 118 ms; 139 to 198 ms | 98.8, 99.6, 99.9%; 110 to 111 ms; 135 to 141 ms |

**The medians now agree, but the tail is still too light: 721 slots hold these three seeds, narrowly.** Outside the handlers, 1.5 ms are missing at the median and 5 to 15 at p99, mostly at the first stage's dispatchers.
A real shard on a busy host loses most of its traffic and its slots, and the rest then waits 20 to 40 ms. The simulator seldom shows that, and we do not know why.

## The planner

At first it found no fleet for `demo`, and none of up to 1,789 slots for `reference`. Two changes followed:

- **Its seeds have hosts of median load.** The mean of their measure is dominated by rare slow periods, so a short run that reached it usually had one.
- **It had advised no dispatchers,** and followers at up to 58% of their loop. A leader takes the quietest host of its cell, so the followers' steal ratio is about 0.35, and [such a layout failed on VMs](machines-on-vms.md).
  On shared hosts a follower's limit is now lower by that share.

With `--machine-cores 8`, it then advises four cells, five dispatchers, two gateways, and 1,020 slots before rounding. That is more than the 840 that held two seeds of three on VMs, and has not run there.
**The size is coarse.** 903 to 1,012 slots failed the first seed, while 800 held all three in a separate run with 2% higher costs, so near 99% the verdict does not rise with the fleet. The search for workers of one stage was stopped unfinished.

For `reference` in the default layout, `vireo plan --delays shared` advises 1,148 replicas, four cells, ten dispatchers and two gateways, after 91 minutes of CPU. 825 held its first seed and 1,084 missed it, so that size is as coarse. That fleet has not run on VMs.

[K16 and K25](bugs/K16-K25-misses-on-shared-hosts.md) stay open. The plan for `demo` misses five seeds of ten, with 98.1 to 98.9%, and 48 replicas miss four.

## What failed

| attempt | result |
| --- | --- |
| constant hosts, with slow periods for 2% of the time | Each trip had the right quantiles, but the p99 outside handlers was 44 ms |
| constant hosts, whose dispatchers report steal and their machine's load | No change, since the shards start on quiet hosts and stay |
| a transfer as a failover of 10 ms | The gateways lost their credit, and up to 2,700 requests were refused where a real transfer refuses none. The leader now exchanges hosts with its successor, at no cost |
| event loops that are longer by the steal | A leader saturated, with trips of 270 ms. Steal there is mostly the wait of an idle CPU |

Trips between random pairs of hosts are 30% longer from p90 on than [an earlier record](simulator.md#slow-periods-per-host), while those of a run agree with these traces. The test of that record, that of the fit,
and the recorded scenario `shared-hosts` keep their former delays. That scenario lost 15% instead of 5% with a first version of these. `--delays FILE` sets none of the four new parameters.
