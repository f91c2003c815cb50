# Several shards per stage

## Problem

At 4fdd9d6 each stage had one dispatcher, which moved away from a slow host. [Traces](request-path.md) showed that hosts pause for less time than a move takes, that
moves cost deadlines themselves, and that collectors added 4 ms. The versioned placement also caused three outages under lasting partitions. 4fdd9d6 is the
last commit with moves, collectors, host ratings and the five rules that damped moves.

## Design (0be834f)

No node decides which host is slow. Each sender measures its own links, and chooses a shard for each batch. The coordinator only assigns roles, and replaces a
host after 1.5 s of faults. Each leader makes its own roster, so there is no version to agree on.

Workers follow the work, one shard at a time. A worker that served two shards at once would need no moves, but neither shard could predict when it is free.

## Measurements

`reference` at 800 replicas with sleeping workers, 20 s, one run each, in turn on one set of busy hosts.

| build | dispatchers | worst stream on time | median | platform cores | steal |
| --- | --- | --- | --- | --- | --- |
| 4fdd9d6 | one per stage, and spares | 91.6% | 130 ms | 51 | 10.1 |
| 0be834f | three per stage | 96.7% | 127 ms | 66 | 14.8 |
| 0be834f | two per stage, one paused for 200 ms every 5 s | 91.2% | | | 15.9 |
| 0be834f | two per stage | 73.8% | | | 16.3 |

In the last run all three members of one cell had heavy steal, which no choice of dispatcher or leader cures. On a second set of hosts, with a steal of 5 to 7:

| settings, two shards per stage | worst stream on time |
| --- | --- |
| all defaults | 98.70% |
| heaps of 4 GB, and `GOMAXPROCS=2` on dispatchers | 99.04% |
| also `GOMAXPROCS=3` on log nodes, and gateways that write once per 0.5 ms | 99.39% |
| fused at 750 replicas | 99.54% |
| one dispatcher paused for 200 ms every 5 s, in a noisier period | 96.91% |

These single runs do not separate the settings from the hosts. [Performance](earlier-figures.md#separate-machines) has the runs with burning workers.

A third set of hosts, with burning workers, a steal of 9 to 10 and 20 s of seed 903:

| build | configuration | worst stream on time | refused |
| --- | --- | --- | --- |
| 4fdd9d6 | 800 | 86.9% | 0 |
| d422db8 | 800 | 90.5% | 42,313 |
| a draft of the new admission control | 800, tuned and with default settings | 72.9%, 58.3% | 31,621; 53,870 |
| d422db8 | fused at 750, six dispatchers | 94.9% | 0 |
| d422db8, twice, and the new admission control | fused at 750, twelve dispatchers | 86.7%, 89.9%, 87.2% | at most 332 |

The draft refused reserved tight requests for lateness that came from the hosts; a3f06b3 ended that. On two of the first three sets, one cell had steal on all three
members. It then had up to nine times the misses of the others. A cell cannot leave such hosts, so that is the next single point on a request's path.

About a dozen burning runs gave no report, because a time slot ended before the history check or began before the cluster was ready. Six of them ran on the published hosts
just before the published runs. By their progress lines, all requests on time were 86.1% for 4fdd9d6, 88.5% unfused, 98.4% and 97.5% fused at 750, and 97.3% and 94.8% fused at 800.

## What a shard costs

A shard sees only its part of the tight requests, so its batches fill more slowly and its pool is smaller. In the simulator, whose hosts are all alike, one shard
per stage is 0.2 to 1 point better than two, and three are 0.8 points worse than two. On machines, three raised the six queue waits from 3.9 to 5.9 ms. By mistake
a fused stage once got nine: its mean queue wait was 9.5 ms, against 2.9 ms with three, and the worst stream had 89.9% against 94.9%. So `plan` advises two.

## Gathering at the fastest shard

With weights from the delay alone, a shard whose trips took 4.3 ms at the median and 21 at p99 still got a quarter of the tight requests, beside a sibling with 2.0 and 10. Sharper
weights had failed, because traffic then moves faster than workers can. So the fast weight stayed soft, and a penalty integrates the difference. Shares on time in the
[harsh simulation](worker-choice.md), with three shards:

| change | without | with |
| --- | --- | --- |
| a penalty of up to 8 ms | 78.7% | 90.1% |
| up to 16 ms | 90.1% | 90.8% |
| weights in proportion to the workers | 90.1% | 90.9% |
| a silent sibling's workers are claimed at 4 times the need instead of 1.25, under pauses on quiet hosts | 98.50% | 98.69% |
| the wait of the first urgent request counts as delay, on milder hosts; not kept, since the traffic flaps | 97.6% | 96.2% |
| leaders send loose requests in transfers of their own, on milder hosts; not kept | 97.6% | 97.4% |

More shards now help: two, three and four gave 90.6, 91.5 and 92.1%. Only the fastest is used, so a further one is a further choice and no smaller pool.

**The cost:** a pause of the preferred shard hits nearly all of its stage. Pausing that one for 200 ms every 5 s gives 98.7%, against 99.15% with even weights, while a pause of any other
costs nothing. Taking a shard for silent after two ping intervals instead of four gave 98.9%; it was not kept, since false alarms repeat work on a machine that is short of CPU.

## Reports without collectors

| outputs go to the leader | simulator, calibrated to the traces | cost |
| --- | --- | --- |
| through the shard | 96.8 to 97.7%, median 128 ms | two trips |
| also straight from the worker, if the slack is under 12 round trips | 98.4%, median 124 ms | about a quarter more packets at the leaders |

On machines, a limit of 4 round trips, which sends almost nothing directly, gave 98.55% beside the 99.04% above.

## Wrong guesses

- A ping timeout of a few round trips seemed safe. On a machine that was short of CPU it repeated 3 to 8% of the work. A peer that answers after it was taken for silent now gets twice as long.
- Sharper steering, with a tolerance of deadline / 150, gave 93.3% in one run. The simulator shows no effect of the tolerance, the backlog's weight or the workers' excess.
- A host that could reach no shard of the next stage kept its items for as long as the partition lasted. It now returns them to their leaders as checkpoints.
