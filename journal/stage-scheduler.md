# One scheduler per stage, and what each rule is worth

## The split

Dispatchers run in different processes, so the scheduler became one `Stage` per stage and a `Planner`, which share only summaries and plans.

| choice | reason |
| --- | --- |
| a delay is recorded by the stage that ends it, from `History.PlannedSlack` | no instant crosses clocks, and a request need not name its previous stage |
| summaries hold levels and totals, never increments | a lost one costs nothing, and a new planner is warm after one round |
| a summary repeats its price and the outcome delays from the last plan | they are the only planner state that takes seconds to learn |
| a plan repeats each stage's measurements | it warms a new dispatcher, so a move needs no message of its own |
| curves travel as 16-bit floats | a plan of six stages is about 6 kB. Stages use the packed form in the simulator too |

The reference at 590 replicas (seed 1, 8 s) had a worst stream of 99.17% before and 99.06% after, with the same setup time to 0.1 replicas. A plan is now
up to 25 ms old, which exposed one fault: after an idle time, a stale reserve of 20 s made every 150 ms request "unable to wait", and the mean batch fell from 50 to 14.

The cache prefetches went. `BenchmarkStageVisit` took 525 to 807 ns with them (median 620) and 527 to 743 without (636), five alternated runs on a loaded machine, and
no single call differed either. A gain below about 10% would not have shown, and
the benchmark's requests stay in the cache more than a loaded dispatcher's do.

## Method

All figures are simulated, on the previous simulator (one leader, no trips between stages) unless they say otherwise, without admission.

- **Suite:** 89 or 93 generated workloads (`random-1` to 24, `varied-1` to 96), each at the smallest fleet of the first version or of a baseline. The score is the geometric
  mean of the worst stream's misses in percent, after adding 0.3. Differences below about 0.03 are noise.
- **Remote:** the reference with round trips of 2.6 ms, commits of 7 ms and jitter 0.5, for 10 to 16 s. The figure is the 150 ms class's misses, and one slow commit moves it by 0.3.

## Each mechanism by itself

| off | suite (0.387 with all) | elsewhere | verdict |
| --- | --- | --- | --- |
| class margins | 0.389 | remote 1.07, 2.06, 0.82% against 1.01, 1.88, 0.82% | removed |
| shedding behind another overloaded stage | 0.338 | goodput at 10 times the capacity 27% instead of over 70% | replaced by a local rule, below |
| the price of a high batch rate | | remote 1.37, 1.48, 0.79% against the same | replaced by a least item time |
| a second quantile of the latency, for prefetch | | the median gives 0.91, 1.54, 0.80% | removed |
| `kept_item_time` | 0.751 | | kept |
| `reserved_workers` | 0.426 | | kept |
| the allowance for a batch's error | 0.422 | | kept |
| dispatching a request that cannot wait | 0.421 | | kept |
| shedding | 0.368 | goodput at twice the capacity 0% | kept |
| hedging | 0.383 | it is for silent workers | kept |
| `drain_gain` | 0.385 | under pauses 4.5% against 2.6%; remote 1.47% against 1.12% | kept |
| the price's terms for queueing and for demand above capacity | 0.468 against 0.459 | the reference at 586: worst stream 15% against 0.9% | kept |
| the price limit | 0.406 | `demo` with a fourfold surge and admission, 24 seeds: 388 late requests of other streams against 177 | kept |
| the tail penalty | 0.391 | `noisy` with jitter 1.1 and admission: 52,000 and 62,000 refused against 2,500 and 8,700 | kept |

We expected to remove the last two, and the suite agreed. Only the cases that they were built for show their loss.

## The cliffs

**Frequent stalls** (43 replicas where `fifo` needs 25). Two outliers in a row counted as a change of a replica's speed. With 10% of batches stalled, that made a straggler of some
worker every hundred batches. The run must now be improbable at the stage's own outlier rate: at 25 replicas, 59% and 55% missed without this and 0.03% and 0% with it.
Counting the mean stall as a cost of each batch is worth 4.4% against 0.03% on one of those seeds, and nothing on the suite.

**A cold profile could lose its item cost for good.** On `varied-18` it fell to 0 within 12 batches, and the median error stayed at 50%. The first batches have one item each
and the shortest end first, so run times rise steadily, which the filter explains by the setup. In logarithms a cost near 0 has no gradient. Cold starts of 300 that stay above 12% of error:

| try | bad starts |
| --- | --- |
| before | 80, or 67 with up to 128 workers |
| a limit on one step (**wrong guess**: that the filter overshot) | 78 to 80; 27 with a limit of 0.25 |
| keeping each part's absolute uncertainty after a step (**wrong guess**: that it was the linearization alone) | 67 to 128 |
| believing the first batches 5 or 20 times less | 29 or 9 of the 67, and slower learning elsewhere |
| **fitting again from the later half, newest first, at 64 to 1,024 batches** | 0 of the 67 |

The refit replaces the curve only if it fits those batches better, because otherwise a uniform change of 5 times had 9% of error after 100 batches instead of under 4%.

**Long setups.** A batch was limited to a quarter of the timeout, so a setup of 3 s in 10 s left batches of one. The limit is now halfway from the setup to the timeout, and that workload holds on 3 replicas.

**Short setups.** A waiting request kept at most five setups of item time, which is too little where the round trip exceeds the setup. With five batch costs, `varied-27` went from 5.5% to 0.5%.

**Requests that were certain to be late ran first.** In a backlog, a request with less slack than its kept item time was late after its batch, and delayed the next. Moving it to the late queue gave 0.451
against 0.484 on a second seed of the suite, and restored the goodput that shedding behind another stage had given. Without the condition of a backlog, it gave up a lone request that a short batch would have saved.

**Bad documents against broken workers.** Every batch that failed entirely doubled its worker's backoff, so retries of bad documents suspended the whole pool, while a broken worker used up the attempts of good
requests. Each is now tested against the other kind's healthy members. On real processes, `failing_neighbour.py` has 0 late requests of 1,049, and `sticky_error_spreads.py` 0 failures of 200. Two failures on the way:

- Limiting a worker to one item after any failure made 2,000 bad documents a second turn all 16 workers into probes: 4% of the other stream was on time. Failures of known bad documents now only
  keep retries away from the worker, and that stream is 100% on time.
- Excusing every failure on a worker under test ran a retryable request four times on a stage's only worker. An excuse now needs another healthy worker, and is given once.

## Tuning

| change | gain |
| --- | --- |
| least item time of 0.1 setups, not 0.3 | remote 1.05, 1.30, 0.74% against 1.01, 1.88, 0.82%; suite 0.484 against 0.523 |
| price at saturation 0.045, not 0.03, and regrouping from a sixth of the setup | the reference at 584 on seed 11: worst stream 2.9% against 12.6%. At 0.06, 1.0%, but other seeds lose as much in the tight class |
| spare capacity lowers the price twice as fast | remote at 790: 0.61 and 0.46% against 0.68 and 0.61%; suite 0.453 against 0.434 |

Those three were tuned on the reference, and made `demo` worse: at 24 replicas its worst stream missed 1.26% over 32 seeds, against 0.90% before. A least item time of 0.3 setups gave 1.01%, a price of 0.03
gave 1.00%, and no `drain_gain` 1.04%. Small pools look saturated through the allowance for queueing, so they got the higher price all the time. The final values are a compromise: a price of 0.06, an
allowance of 0.2 square roots instead of 0.3, a least item time of 0.2 setups, and a drain of at most one batch cost instead of two.

| | before this work | final |
| --- | --- | --- |
| suite, second seed: score, and workloads above 3% | 0.512, 12 | 0.453, 9 |
| `demo` at 24 | 0.90% | 1.06% |
| `noisy` at 214, seeds 801 to 803 | 0.84, 0.54, 0.62% | 1.15, 1.17, 0.78% |
| the reference at 594 for 60 s, seed 801: worst stream | 5.8% | 9.2% |

So `demo` and `noisy` lost a little. On `noisy` the class margins were worth about 0.15% of that, which the suite did not show, and a price of 0.04 would return about 0.2%, at the expense of the reference's peaks.
On the simulator with dispatchers and seeds 801 to 803, `demo` holds at 25 and not at 24, `noisy` at 218 and not at 214, and `aligned`, `low-batch-gain` and the reference at 229, 168 and 604 as before.
Those runs had no admission, or the previous one. With 4 cells, 8 dispatchers, round trips of 2.6 ms, commits of 5 ms and jitter 0.5, the reference holds for 30 s at 760 with the previous admission (worst stream 0.65 to 0.76%),
and with the present one at 770 and at 800 (0.43 to 0.50%).

**The local reference did not improve.** It fails where coinciding bursts exceed the fleet for seconds, and there every stage already runs at 98%. About 125 replicas are setup and 17 idle whichever
rule we changed, so 580 is out of reach of tuning: on the simulator with dispatchers, 590 replicas miss 10 to 32% of a stream on seeds 801 to 803.

The limit of 4,500 urgent batches/s gives about 5,600 in all at 800 replicas. With 3,500 the total is 4,900, and the class misses 0.89, 1.17 and 1.46% at 730 to 740 replicas, against 0.62, 1.21 and 0.96% with no limit.

## Without a gain

| idea | result |
| --- | --- |
| a price that follows a small backlog less, or quadratically | remote no better; the local reference 14 to 17% against 3.6% |
| hedging an urgent batch as soon as it is 2 deviations and 2 ms overdue | remote 0.48 and 0.42% against 0.65 and 0.49% at 790, nothing at 740. Not kept, since dispatchers are short of messages |
| letting a request that has lost slack go below the least item time | 0.56 and 0.45% against the same. Not kept: on a slow platform every request has lost slack, and the batch rate rises |
| prefetching half a deviation earlier, and behind twice the uncertainty | 2 replicas less idle, 2 more setup |
| three other splits of the remote fleet | none better than the planner's, although `classify` runs at 95% and `index` at 85% |
| keeping 15 setups of item time | suite 0.558 against 0.451 |
| a shorter gap between partial batches, or a shortest batch of 0.5 ms | within noise |

## desired_replicas

The held peak included the noise of random arrivals, which the square roots cover again. For 125 requests/s of 80 ms, which 11 replicas should hold, the mean estimate was 13.1 and is now about 12. Large fleets
are unaffected, since their noise is small.
