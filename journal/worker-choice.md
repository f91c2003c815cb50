# Which worker gets a batch

## Problem

[Traces](layouts-on-shared-vms.md) of e93dc19 at 800 replicas showed that most misses come in the workload's bursts. From 56,000 to 70,000 requests/s, the median of the 150 ms
streams rose from 120 to 144 ms: 12 ms in larger batches and 7 ms in queues, while transit barely changed. A tenth of the fleet was idle even then. Workers also differed. The
two trips of the best 40% of machines were 0.6 ms per stage shorter than the mean, and replicas differ by 5% in speed, but the scheduler took them in turn.

All figures below are the simulator's share on time of the 150 ms streams, as a mean of four to six seeds with equal seeds in each comparison. Differences under 0.15 points
are noise. *Mild* has round trips of 2.9 to 3 ms and *harsh* of 3.6 ms, both with slow periods per host. Harsh resembles a run with burning workers.

## Wrong guess: a constant price

Loose requests could buffer about 200 worker-seconds, which is as large as a burst. So a price that ignores bursts should keep the tight batches small. With independent
delays of 3 ms, two seeds:

| price | on time | median | idle replicas |
| --- | --- | --- | --- |
| as it is | 91.9% | 133 ms | 85 |
| utilization averaged over 7 s, twice the backlog's gain, no tail penalty | 88.4% | 137 ms | 71 |
| from the backlog alone | 86.1% | 137 ms | 66 |
| loose batches prefetched 1.5 deviations earlier | 91.2% | 133 ms | 82 |

The idle workers are not waste. Tight batches are 85% of all batches, so behind a standing backlog they form a queue at 85% utilization for the next free worker, six times in a row.
Halving or delaying the tail penalty was neutral on mild hosts. On harsh ones the loose streams fell to 65 to 91%, so it stays.

## What was kept

| change, each on top of those above it | mild | harsh |
| --- | --- | --- |
| none; two shards and four cells | 97.74% | |
| a worker's measured speed survives its change of shard | 97.61% | |
| urgent batches take the fastest ready worker, and loose ones the slowest | 98.03% | |
| a new series, with the costs of burning workers, [gathered traffic](shards.md#gathering-at-the-fastest-shard), three shards and six cells | 97.44% | 88.4% |
| loose batches wait while few workers are ready | 97.84% | 91.5% |
| late requests go before loose batches | 97.79%, p99 from 181 to 172 ms | 91.2%, p99 from 317 to 251 ms |

Choosing needs no partition of the pool. A slow worker leaves the short cycle with each loose batch, and a fast one almost never does.

**How many must be ready.** The first rule was 2 (√n − 1), for n workers on urgent batches. On a fast network at 606 replicas it left 23 more workers idle, and the worst stream fell from
95.5% to 78.6%. With a long round trip, most ready workers are ones that can be prefetched to, and cost nothing. The number is therefore the urgent batches of one round trip. That kept the
gain, and left the tight streams of `reference`, `drift`, `noisy`, `aligned`, `low-batch-gain` and `recorded` within 0.2 points near their minimum fleets.

Together with the steering, against the code before both: mild 94.5% to 98.0%, harsh 73.8% to 91.8%, and harsh but fused at 750 replicas 97.6% to 98.3%. That comparison has three shards per stage,
which the earlier steering handled badly.

## What gained nothing

| change | result |
| --- | --- |
| a cell with slow commits gives its requests an earlier deadline (3f8267a, since removed) | +0.1, −0.75, −0.04 and −0.46 points. Its requests gain less than their batch-mates lose |
| prefetch by the worker's own latency | 0 |
| an urgent batch prefers a fast running worker to a slow idle one | −0.1 |
| no loose request tops an urgent batch up | −0.2 to +0.1 |
| a least item time of a tenth of the setup | +0.05 to +0.35 |
| each stage priced by its own utilization only | loose streams fall to 85 to 90% |
