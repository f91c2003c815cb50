# Idle slots and the margin of the tightest class

## Problem

On shared VMs the 150 ms streams of `reference` end after 120 to 124 ms, and need about 113. At 690 slots the simulator showed 35 idle slots and 12 of padding, while the 2 s streams hardly queued.
**The two changes that were kept gain 2 ms of the 7 to 11 that are missing.** All figures are simulated: machines of 7 slots, four cells, six dispatchers, 10 s after 5 s. None was run on VMs.

*Late* is the late share of the 150 ms streams, as a geometric mean over seeds. Any change moves one run by about 20%, so a difference under 10% is noise with ten seeds, and one under 15% with five. The median is steadier.

## Where the time goes

690 slots at fb06276f with `--round-trip 2.6ms --commit-delay 4.2ms --jitter 0.45 --host-spread 0.3 --slow-share 0.15`, which gives a median of 124 ms. A temporary patch listed every batch, gap and price. Seeds 1 and 3:

| a slot waits | slots |
| --- | --- |
| after a span of under 100 ms, 3,200 times a second | 14.5, 17.5 |
| after a longer span | 6.5, 8.1 |
| after a batch of `index` | 6.3, 6.7 |
| around a move to another shard | 3.5, 2.2 |
| around a move to another stage | 0.9, 0.9 |

- **The slots are idle when they are not needed:** 40 to 70 between bursts, and 13 to 20 in them. Prefetch and moves can give little.
- **The misses follow the price.** At 0.01, a half second has about 0.2% late requests and a mean margin of 30 ms. At 0.1 it has 2 to 5% and 16 ms, with only 500 requests queued at a shard.
  Most of that rise was the [penalty for heavy tails](tails.md#tight-batches-can-starve-the-loose-streams), a factor of about 6, which applied in full from a backlog of 2% of the mean slack.
- The largest excess of a late request was in transit for 49 and 62%, in the first span's handlers for 19 and 23%, in the queue of `index` for 20 and 5%, in its handler for 11 and 9%, and in the first queue for 2 and 1%.
- A request that has met a stall already waits only 1.3 ms at `index`, and runs for 16 ms instead of 21.
- Tight batches spend 116 slots on the first span's setups. By the cost curve, a millisecond of their item time costs 7 slots.

## What was kept

1. **On shared slots, the penalty starts after a backlog of up to 5% of the mean slack.** That allowance falls to 0 as the mean slack nears the tightest.
2. **A stage's need for shared slots includes those that its loose batches leave ready.** Beside a backlog at the first stage, `index` got only the slots for its work.

The `shared` delays of 3e3b07bd at 690 slots. The seeds from 61 on chose nothing. The *wide ramp* reaches the full penalty at a backlog of 0.11, and the kept one at 0.066.

| | seeds | late | worst stream | median, p99 in ms | batches/s | idle | padding |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 41 to 50 | 0.73% | 1.09% | 124.1, 148.5 | 6,290 | 24.6 | 11.6 |
| 1 alone, wide ramp | | 0.69% | 0.87% | 122.3, 148.7 | 6,540 | 19.0 | 9.4 |
| 2 alone | | 0.72% | 0.94% | 124.0, 148.7 | 6,300 | 24.4 | 11.2 |
| both, wide ramp | | 0.60% | 0.85% | 121.8, 147.5 | 6,540 | 19.0 | 9.3 |
| before, with more direct reports | 51 to 60 | 0.60% | 0.89% | 122.5, 148.3 | 6,220 | 27.6 | 12.2 |
| both, wide ramp | | 0.49% | 0.68% | 119.6, 146.6 | 6,470 | 21.9 | 9.9 |
| **both, as kept** | | 0.54% | 0.76% | 120.4, 147.3 | 6,410 | 23.9 | 10.2 |
| before | 61 to 70 | 0.60% | 0.85% | 122.3, 147.7 | 6,350 | 27.7 | 12.0 |
| **both, as kept** | | 0.51% | 0.87% | 120.2, 146.4 | 6,580 | 22.2 | 10.0 |

Refusals come in rare episodes: 1,463, 45 and 0 in the three sets before, against 0 with the wide ramp, and 267 and 2,212 as kept. The last cost one stream 6.4% in one run.

The second change shows no gain by itself. With the backlog that the first allows, more slots for `index` were better in every comparison, here and below.

**The wide ramp hurts where no fleet of this size holds.** With `--round-trip 3.4ms --jitter 1` at 705 slots, the backlog then stands where a burst is refused. Over eight seeds, 95.9% of all requests
were on time before, 94.7% with the wide ramp and 95.8% as kept, with 98,000, 166,000 and 113,000 refusals.

Other workloads on machines, before and as kept, on seeds 21 to 23:

| workload, slots, delays | late | all requests on time | refused |
| --- | --- | --- | --- |
| `reference`, 615, local | 0.20, 0.21% | 99.94, 99.94% | 2, 9 |
| `reference`, 640, local | 0.11, 0.09% | 99.97, 99.97% | 0, 0 |
| `wide`, 740, shared | 0.37, 0.35% | 99.87, 99.86% | 8, 54 |
| `routes`, 620, shared | 0.31, 0.24% | 99.88, 99.89% | 29, 146 |
| `drift`, 680, local | 0.19, 0.13% | 99.89, 99.94% | 969, 539 |
| `noisy`, 270, shared | 0.50, 0.29% | 99.76, 99.87% | 8, 0 |
| `overload`, 260, shared; one seed | 0.28, 0.28% | 63.96, 64.35% | 569,000, 563,000 |
| `demo`, 20, local | 1.13, 0.73% | 99.44, 99.76% | 265, 5 |
| `demo`, 24, shared | 1.26, 1.13% | 99.59, 99.62% | 9, 4 |

Neither change applies to workers of one stage.

## Attempts

The explicit delays above. Seeds 1, 3, 4, 5 and 6:

| change | late | median | refused | reading |
| --- | --- | --- | --- | --- |
| none | 1.58% | 123.5 | 2,000 | |
| a constant price of 0.02 | 0.90% | 120.2 | 37,000 | the loose queues fill; 18% of a loose stream missed |
| no penalty for tails | 1.35% | 121.7 | 3,500 | 21 idle slots and 6 of padding |
| the backlog counts a fifth | 1.30% | 122.1 | 2,500 | |
| 12% more need at a later stage | 1.45% | 123.3 | 2,000 | |
| no penalty, and that 12% | 1.07% | 119.8 | 3,500 | 24% was no better than 12% |
| no penalty, and no queue for long requests | 1.16% | 120.6 | 2,100 | see below |
| no penalty, and no least item time at `index` | 1.19% | 121.0 | 2,700 | with more slots at `index`, 1.20% against 1.13% |
| no penalty, and twice the ready workers | 1.21% | 120.8 | 9,500 | |

Each of these was compared with a combination of the above, and gained nothing beyond the noise:

| change | late, against |
| --- | --- |
| utilization averaged over twice the mean slack, with a later penalty | 1.33, 1.23% |
| a price that rises ten times as slowly | 1.20, 1.23% |
| half the least item time everywhere | 1.32, 1.13% |
| 0.3 times the price at `index` | 1.07, 1.03%, with 9% more batches |
| prefetch behind four times the uncertainty | 1.06, 1.03% |
| urgent batches behind twice the uncertainty | 0.97, 1.03%; on ten seeds 1.32, 1.32% |
| a refused prefetch tries the next worker | 1.24, 1.23% |
| the ready slots count twice in the need, ten seeds | 1.33, 1.32% |
| 200 ms batches also leave ready workers; 1.6 times as many are left, ten seeds | 1.27 and 1.25, 1.33% |
| a shard gives away slots that end long batches first, ten seeds | 1.36, 1.32% |
| shards divide slots by a backlog over 400 ms instead of 100, ten seeds | 1.22, 1.32%; with the later delays 0.44, 0.43% |

**Wrong guess: that 180 long requests a second, which run alone, waste 7 slots.** The commit "let long requests share batches while each could have a worker" batches them, and the next one reverts it.
They pad their batches by 2.6 slots and the rest stayed idle, since the price's demand had never counted those setups: 0.72% late against 0.73%, and 0.64% against 0.60% on top of the kept changes.

**Ready slots must count only while loose batches leave them.** Counted always, they took `random-30`, whose one stream is far beyond 67 slots with shared delays, from 35% on time to 22%.

## Left

- Without the penalty, a fleet with a standing backlog still shows a utilization of 0.90 to 0.92, since demand assumes full batches and no gaps. The price then falls further than it should between bursts, and tight requests wait 2 to 4 ms in the first queue.
- Long waits in that queue came in episodes at one shard, which started almost only tight batches while its other slots ran long ones.
- Half or more of the misses are slow periods of the platform, which a few milliseconds do not cover.
