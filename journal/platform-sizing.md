# Sizing the platform

The formulas below were replaced by [simulated costs](platform-costs.md).

## Problem

`vireo plan` estimated cores from a fit to the leader that also scheduled, on one machine. It advised no number of cells, knew no
dispatchers, and ignored payload sizes. On separate machines, bytes were what failed first: leaders at about 90 MB/s.

## Options

| option | verdict |
| --- | --- |
| search for cells and dispatchers in the simulator, with `--message-cost`, `--item-cost` and `--link-bytes-per-second` | Not built. It multiplies a search of several minutes, the costs have no measured defaults, and the simulator limits connections where the VMs limited machines |
| count each role's bytes and requests along the routes, and divide by limits | Chosen. It takes no time, and uses the dispatch core's own rules for checkpoints and collectors |

## The fit

One constant per kind of message comes from the reference (256 B, 60,000 requests/s) on VMs with round trips of 2 ms.

| role | measured | model |
| --- | --- | --- |
| leader at 15,000 to 20,000 requests/s | 56 to 76 MB/s, 3.0 to 3.4 cores | nine copies of a request with 130 B each, and ten payloads or outputs; 1.8 cores + 80 µs |
| follower | 1.0 core | the same |
| dispatcher | 44 MB/s, 1.7 to 2.6 cores | payload + input + 220 B; 0.5 cores + 27 µs |
| collector | 1.2 to 1.7 cores | 0.5 cores + 16 µs |
| gateway | 1.7 cores per 20,000 requests/s | 85 µs |

The bytes were then checked on other traffic: `demo` without bursts, 1,500 requests/s on one machine with nine dispatchers, by the sockets' counters over 10 s.
One run each, in MB/s:

| payload | leader: model, measured | busiest dispatcher | gateways |
| --- | --- | --- | --- |
| 256 B | 5.6, 7.7 | 1.1, 1.2 | 1.2, 1.2 |
| 8 KiB | 125, 130 | 24.9, 24.5 | 25.0, 25.6 |

The leader's excess at 256 B is probably per message, since entries are small at that rate. A first run at 8 KiB, with fewer replicas, measured 87, 21 and 18; its
accepted count was not recorded, and the second run accepted everything.

## What is not measured

- The cores at any other load, with large payloads, or with five members. Below 1,500 requests/s per process they are scaled down in proportion.
- The limits of 60,000 requests/s per leader and 200,000 per stage come from the event loops' cost on one machine, not from saturating a VM.
- That a follower can give half of its bandwidth to stages is a judgement. With all of it, the reference's eight followers would count as enough.

## Simulating the platform that is printed

`plan` used to print four cells and twelve dispatchers for the reference, and simulate one cell without any. With slow hosts that is a different system, so each pool is now simulated on the platform that
its traffic needs. With the default delays the reference went from 653 to 662 replicas, and its search from 4 to 8 minutes of CPU. `tiers` went from 822 to 825 on one seed, in the same time.

**A wrong first plan.** With slow periods and round trips of 2.6 ms, the fused reference failed alike at every size from 599 to 2,271 replicas. On the first seed a leader was 18 times slower for 0.5 s. That costs a run of
17 s about 0.9 points, and no replica cures it. The planner's seeds now come from the tenth of its candidates whose leaders and gateways are nearest to the mean, by the mean square of their slowdown. So a plan
is for a rare peak on average hosts. Longer runs would avoid that measure, at many times the cost. A search that fails at twice its estimate now tries its limit at once.

The [plans for shared hosts](earlier-figures.md#planned-deployments) then held on twelve of twelve further runs. They also have the shorter round trip of 2.1 ms, and commits whose disk time does not slow, so the gain of
the choice of seeds by itself is not known.

A machine's cores are 2.5 times those in use, which gives the sizes of the published runs. [Four cores were too few](separate-machines.md#7-the-leaders-cores) for a leader that used 2.8.

With `--delays shared` at c0285a4, two shards per stage and three differed by at most 0.13 points on six seeds, fused or not. So `plan` advises two.
