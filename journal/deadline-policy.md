# The deadline policy

## Problem

The reference workload has 443 replicas of item work. Everything above that is
setup, padding and idle time, and setup depends on how large a batch the tightest
deadlines allow. [docs/scheduling.md](../docs/scheduling.md) describes the result.

All figures are from the simulator, with one of three sets of delays:

| name | round trip, commit, jitter, batch overhead |
| --- | --- |
| fast | 0.4 ms, 2 ms, 0.6, 150 µs |
| default | 0.55 ms, 2.2 ms, 0.7, 300 µs, as measured on an idle machine |
| loaded | 1 ms, 3 ms, 0.7, 300 µs, the default until commit c7e300f |

The policy was built in two steps. The first, below, made the queue and the batches, with
budgets from summed reserves and a feedback margin. The second replaced those budgets, and
has [its own entry](slack-budgets.md).

## The first policy, up to commit 52fbae6

### Result

With admission, full length, on seeds 31 to 33, which were not used for tuning.
Each figure is the share of the worst stream that was not on time; 1% holds.

| workload | replicas | fast | loaded |
| --- | --- | --- | --- |
| `reference` | 600 | 0.69%, 0.59%, 0.75% | |
| `reference` | 660 | | 0.59%, 1.13%, 0.71% |
| `reference` | 680 | | 0.74%, 0.44%, 0.72% |
| `drift` | 680 | 0.54%, 3.50%, 0.59% | |
| `drift` | 750 | | 0.83%, 1.13%, 0.70% |
| `aligned` | 255 | | 1.26%, 1.08%, 1.28% |
| `noisy` | 247 | | 0.33%, 0.34%, 0.67% |
| `low-batch-gain` | 185 | | 0.53%, 0.60%, 0.51% |
| `demo` | 26 | | 1.30%, 0.94%, 0.19% |

The rows for 660, 680 and `drift` predate the last change to shedding. `aligned`
holds at 255 without admission (0.56% to 0.64%, seeds 21 to 23). With fast delays
the minima at commit a3fd115 were 230 to 232 for `aligned`, 205 to 208 for `noisy`,
164 to 166 for `low-batch-gain` and 24 for `demo`.

#### What remains above the lower bound of 489

`reference` at 600 replicas, fast delays, seed 21:

| | replicas | why |
| --- | --- | --- |
| items | 444 | |
| setup | 113 | 47 with full batches. Most of the rest is the 150 ms class: 27% of the requests, in batches of about 14 |
| padding | 9 | 22 without grouping by size |
| idle | 33 | about 10 between batches, also in a saturated stage; the rest is room for bursts |

Of the 150 ms, 51 go to setup, about 10 to the platform, 9 to queues and 13 are
left over on average. With the loaded delays setup rises to about 145.

### Each mechanism by itself

Fewest replicas with one mechanism off (`--policy deadline:NAME=0 --admit-all
--find-minimum`, fast delays, commit a3fd115). `reference` ran for 30 s on seeds
11 and 12, `demo` on seeds 11 to 13. Differences under 1% are within the noise.

| off | `reference` | `demo` | reading |
| --- | --- | --- | --- |
| nothing | 585, 584 | 23, 23, 24 | |
| `kept_item_time` | 845, 812 | 23, 23, 23 | prevents the collapse below |
| `regroup_gain` | 653, 647 | | overstated, since the split assumes grouping; the padding itself is 13 to 15 replicas |
| `price_gain` | 599, 584 | 23, 24, 23 | insurance against a wrong split |
| `ready_score` | 592, 588 | 25, 24, 23 | passing over urgent requests until they fill a batch |
| `dispatch_gap_ms` | 588, 592 | | mainly saves platform CPU |
| `spare_margin` | 592, 584 | 26, 23, 25 | |
| `margin_gain` | 588, 582 | 24, 24, 23 | the initial margin suits these delays |
| `reserved_workers` | | 25, 24, 25 | matters in small pools only |
| `pressure_gain` | | 24, 23, 24 | acts under overload only |

The surprise is `ready_score`. The policy was designed around that rule, expecting
12%, and it is worth 1%. The likely reason is that urgent requests leave a stage
together and so arrive at the next as a full batch, provided that waiting does not
shrink the batches.

### The path, with its failures

1. **The first version collapsed at 620 and at 680.** Slack fell while requests
   waited, so their batches shrank, so they waited longer: mean batch 2 to 4, 380
   replicas of setup, every tight request late. A dry spell of a few milliseconds
   at the last stage was enough to start it. Shedding the backlog alone did not
   help. Keeping 70% of the batch time did; 30% and 50% still collapsed in a
   saturated fleet, and 90% raised the misses from 2.0% to 5.4%.
2. **Prefetch made requests late.** A 200 ms batch ends ±15 ms, and an urgent batch
   queued behind it lost that time. Prefetching only bulk work was no cure, because
   each such batch takes away a free worker that urgent work would have used: setup,
   padding and idle time came to 143 replicas with it and 138 without. Sending two
   standard deviations earlier gave 149. Prefetch is now limited to batches whose
   end is known to within two round trips.
3. **Idle workers were used for tiny batches.** At 800 replicas the mean batch was
   7 to 16, which saturated the real machine, and 0.85% of the worst stream were
   late. Spacing partial batches by 1 ms and turning spare capacity into margin
   gave batches of 15 to 22 and 0.10%.
4. **Grouping by size** cut padding from 22 to 8 replicas. Choosing from the 384
   most urgent requests is enough; 768 and 1,536 gave the same.
5. **Prices from queue length were wrong.** The first stage holds the backlog of
   every burst, took slack from stages that were just as full, and a fleet of 600
   failed. Pricing by spare capacity instead turned a split that missed 9 to 11%
   into one that missed 1.1 to 1.2%. Leaving padding out of the demand made the
   padded stage look idle.
6. **Margin feedback failed in both directions.** Clipping each interval's misses
   ignored rare commit stalls, and 1.8% were late beside 64 idle replicas. Without
   the clip, a 25 ms pause every 5 s raised the margin until the fleet was
   overloaded, and 27% were late. Margins now rise only while mean demand leaves
   room, and the same pauses cost about 3%. Lowering the target from 0.6% to 0.4%,
   together with keeping margins through quiet periods, took the worst stream at
   600 from 0.84% to 0.65%.
7. **One reserved worker was too few** for `demo`, where the urgent class needs
   more than one. Reserving its demand plus the square root cut the worst stream
   from 1.69% to 1.10% (12 seeds, loaded delays); 2.5 square roots gave 13%. In
   pools of 100, reserving 1.3 to 2 times the demand cost 3 to 13 replicas.
8. **A pause created a deadline class.** Requests delayed before they reached the
   scheduler looked like a new tightest class for 10 s. The class now comes from
   the stream's minimum deadline.

Tried without a measurable gain: a floor on batch time from the queue's drain time,
more slack for later stages, reserving for the variance of the checkpoint commit,
and not shedding while batches are full (worse). The score's constants sit on a
flat optimum: halving or doubling the weight of waiting moved the total by at
most 4.2 replicas.

### Unseen workloads

On 24 generated workloads, against `slack` tuned for each, the ratio of the minima
was 0.61 to 1.05 with a median of 0.91 (before commit 1966bd9). `slack` was better
on three:

| workload | `deadline` | `slack` | cause |
| --- | --- | --- | --- |
| `random-23` | 190 | 182 | with `max_batch` 4, costly items cut batches short. Fixed: at 186 the worst stream went from 7.5% to 0.25% |
| `random-22` | 22 | 21 | one stage, a 74 ms deadline and sharp bursts. Not fixed; at 21 `slack` held on one seed of three |
| `random-20` | 84 | 82 | not found; at 82 the worst stream is 1.45% against 0.73% |

### Speed

`BenchmarkStageVisit`, on a machine shared with other load, with 0 allocations per
visit: 0.64 µs with 1,500 workers at 150,000 requests/s, of which 0.1 µs are the
caller's cache misses, and 0.22 to 0.32 µs with free stages, in batches of 60.
