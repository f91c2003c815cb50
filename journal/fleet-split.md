# Dividing a fleet between stages

**Problem.** `--replicas N` has to become a count per stage at once, without a simulation, and for any workload. A stage that
is a few replicas short decides the size of the whole fleet.

## The model

A stream's batches may take a share of its deadline in total. The batch sizes that spend the least on setup within that time
are proportional to `sqrt(setup / item)`. They give each stage's work, to which a stage adds `staffingFactor * sqrt(work)`.
One free variable is then solved so that the stages sum to N. The choice of that variable mattered more than anything else.

| free variable | reading of a large N | result |
| --- | --- | --- |
| the share of the deadline, at 1.1 times the mean rate (commit c42ffa3) | batches are small | spare replicas go to the stages with a high setup cost |
| the rate, at 60% of the deadline (commit 20bddb0) | the peak is high | every stage gets the same headroom |

The first was a wrong guess. Batches do shrink in a large fleet, but only while load is low, and then it does not matter. At
the peak the stages whose batches cannot grow, because `max_batch` is small, run out first. The planner does not read bursts,
but a fleet's size implies how high they are.

Fewest replicas under the `deadline` policy of the time, one seed, 0.4 ms round trips:

| workload | share | rate |
| --- | --- | --- |
| `aligned` | 295 | 243 |
| `low-batch-gain` | 198 | 183 |
| `noisy` | 216 | 212 |
| `random-2` | 176 | 147 |
| `random-18` | 351 | 254 |
| `random-23` | 277 | 193 |
| `random-24` | 289 | 244 |
| `random-1` | 554 | 622 |

`random-1` got worse, but it needed only 477 without admission control, which led to [admission.md](admission.md).

## The constants

Geometric mean of the minimum over 15 workloads, relative to the first row:

| `staffingFactor` | share of the deadline | replicas |
| --- | --- | --- |
| 0.5 | 0.6 | 1 |
| 1.2 | 0.6 | 1.004 |
| 1.2 | 0.45 | 1.006 |
| 1.2 | 0.8 | 1.014 |
| 2.5 | 0.6 | 1.025 |

The optimum is flat. With the first model, a factor of 0 cost 12% over 17 workloads, and more than doubled `random-1`.

## What did not work

- **Following the gradient by simulation.** Adding 4 replicas to any one stage of the reference at 612 raised the worst
  stream's misses from 0.5% to between 0.7% and 1.4%. The scheduler's feedback on its margins moves more than the split does,
  so a local search would fit noise.
- **Bisecting all pools of `silo` in one simulation.** The pools share a cost model, so a size that held could fail in the next
  run, and four minutes were not enough for the search to settle. `plan` now sizes each pool as a workload of its own.

## The platform's time per batch

At 625 replicas the reference's `extract` stage had 9 replicas idle while `decode` and `scan` held a backlog. The model left out what a batch
costs its worker beyond the setup, which weighs most where the setup is small, and it took every fleet to be sized for at least 1.1 times the
mean rate. Geometric mean of the minimum over 19 workloads, with loaded delays:

| time per batch | share of the deadline | `staffingFactor` | replicas |
| --- | --- | --- | --- |
| 1.2 ms | 0.68 | 0.5 | 1.005 |
| 0.6 ms | 0.68 | 0.5 | 1.001 |
| 0.6 ms | 0.68 | 1 | 1.007 |
| **0.6 ms** | **0.58** | **0.5** | 1.000 |

The optimum is again flat, but single workloads move: with 1.2 ms, `random-5` fell from 906 to 855 and `random-23` rose from 184 to 191.

## A plan at the edge

With the default delays, `plan` first recommended 593 replicas for the reference. Its runs last 17 s, and 594 then failed on two of four
fresh one-minute seeds, whose peaks were higher; 604 held on all four. Adding 2% to every cost gave 606, and 612 still failed three of nine further seeds.

The margin was the wrong tool. What differs between seeds is whether bursts coincide, and that is known without simulating. `plan` now ranks
candidate seeds by the peak backlog of a thinned copy of their traffic, and simulates the worst three. From 18 candidates it recommended 635, and from
60 it recommended 659. The hardest of eleven fresh seeds failed at 630 and held at 645, so it uses 60. The search also starts below its estimate,
because a run that fails stops early and one that holds does not.

## Correcting the split from failed runs

On routed workloads the model's split lost 6 to 7% to one by hand. A private stage that is one replica short fails, and a proportional split buys that
replica only with fifty others. Small fleets lost more, because the model gives a stage that is little used batches which its rate cannot fill.

The gradient of the misses is noise, as above, but the queues of a failed run are not: under `slack` at 660 replicas, `routes` waits 1,383 ms at its
private stage and 1 ms or less elsewhere. Utilization says nothing, since it is 93 to 98% at all seven. So each failed run raises the minimum of the stage at which its
worst stream queued longest, and the size below the best is tried again until two such splits have failed.

`sim --find-minimum --tune=false` on one seed, before and after. The numbered workloads are `demo` at twice its rate, with random routes, costs and batch limits;
the odd ones skip two stages for 70% of the documents.

| workload | `deadline` | `slack` |
| --- | --- | --- |
| `routes` at a sixth of its rate | 98, 97 | 112, 106 |
| 0 | 28, 27 | 37, 29 |
| 1 | 36, 27 | 35, 28 |
| 2 | 30, 29 | 30, 30 |
| 3 | 21, 21 | 35, 23 |
| 4 | 28, 26 | 31, 29 |
| 5, 6 | unchanged | unchanged |
| 7 | 20, 20 | 20, 19 |

It costs about two more trials a search.

The minima were absolute at first. With 3,776 small streams a fleet of 328 failed by one stalled request, which gave an idle stage a minimum of 62 where 15
are enough, and the search ended at 147 or more. A minimum now shrinks with the fleet, rounded up, which leaves those of small stages in force.

The table is from before that change. Afterwards, and with sharded dispatchers, three counts differ: `routes` under `slack` needs 113, and workloads 0 and 7 one fewer under `deadline`.
The split of 106 still holds there, with 99.06%, so the search can stop at a local minimum when fleets of many sizes are all near 99%.

## The time of a plan

`vireo plan --workload reference` took 37 minutes of CPU, and takes 33. The simulator's profile is flat, at about 30 µs per request, so only fewer runs help.
Stopping a run at the exact miss that decides it, running the seed that failed last before the others, and reusing the screening run saved less than the further splits cost:
that version was stopped after 28 minutes with half of the silos sized. Tuning a baseline on the first seed only, and skipping limits for `tiers` that are within a factor of 1.5
of the defaults, brought it back. `tiers` went from 935 to 951 and `silo` from 1,289 to 1,299, while `deadline` went from 647 to 653 with the new dispatchers.

With 3,776 streams (`varied-182`) `silo` needed a search for each. It now sorts them into 48 strata and searches one of each, and the whole plan takes 9 minutes of CPU.

## The reference at 800 on separate machines

The published runs used 100,140,180,144,123,113, where the model gives 105,136,185,132,130,112. The simulator shows why a person would move replicas to `classify`: batch sizes are nearly
equal along a route, not proportional to `sqrt(setup / item)`, so the stage with the largest setup has the longest queue. With the exponent 0.1 in place of 0.5, and no factor for the last stage,
the model gives 101,137,180,141,126,115.

Worst stream on time, and the mean queue at `classify`, as means of three seeds. The delays are fitted to the recorded ones: `--cells 4 --dispatchers 8 --round-trip 2.3ms --commit-delay 3.75ms --jitter 0.69`.

| runs | the model | by hand | exponent 0.1 |
| --- | --- | --- | --- |
| 10 s | 99.36%, 20 ms | 99.26%, 4 ms | |
| 14 s at 107% of the rate | 98.58%, 81 ms | 98.52%, 18 ms | 98.56%, 30 ms |
| 10 s, with sharded dispatchers | 99.03%, 27 ms | 98.88%, 18 ms | 99.05%, 17 ms |

The longer queue costs no deadline, so the model's split is already as good. The exponent 0.1 needed 0.6% more replicas over 16 other workloads, and 7% more on `random-3`, whose stages with
little setup cannot absorb a burst by batching. The exponent 0.25 cost 0.3% and 4%. The model stays as it was.

## Is a better split left?

`routes` at its full rate, on 20 s of seed 921 without admission: the search gives 522 replicas for `deadline` and 601 for `slack`, where the [earlier figures](routes.md) were 530, and 660 with a split by hand. The scheduler
has changed since, so a descent also started from the search's result, on six random variants of `routes` with 41 to 80 replicas, under both policies. It removed a replica from each stage in turn, and then tried to move one.

The descent saved 3% on average, and 7 to 10% in three cases. But it had fitted the seed. On eight other seeds each, those three splits held in 5 of 24 runs, and the model's splits of the same totals in 8. So the search got no such step.
