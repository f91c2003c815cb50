# Budgets by expected cost

## Problem

With the loaded delays of [the policy's entry](deadline-policy.md), the reference needed 684 replicas. The first policy
summed a reserve for each later stage, added a margin that it learned from misses, and added another while the fleet was idle.
Three things pointed at that design:

- Misses did not fall with the fleet: without admission the worst stream missed 1.3% at 640 replicas and 1.6 to 2.7% at 660.
- The median 150 ms request ended after 123 ms, and one millisecond of its slack is worth about two replicas.
- Its estimates were means and deviations, which cannot tell a 20 ms delay that a reserve covers from a 100 ms one that none does.

## The design

Spending slack is a sequential decision under uncertainty with one state variable, so it can be solved exactly: backward
induction over measured delay histograms, with a price that converts worker time into missed deadlines
([docs/scheduling.md](../docs/scheduling.md#budgets)). Reserves are then pooled along the chain without a rule for it.
The result for a 150 ms request, at 640 replicas with loaded delays and a fixed price of 0.1:

| stage | slack on arrival | wait | item time used | batch | delay after it: p50, p99 |
| --- | --- | --- | --- | --- | --- |
| decode | 88 ms | 1.3 ms | 4.8 ms | 8 | 2.7, 8.3 ms |
| scan | 81 | 1.7 | 8.4 | 12 | 1.7, 7.6 |
| extract | 71 | 0.7 | 8.2 | 10 | 2.9, 10.4 |
| classify | 61 | 1.8 | 9.1 | 12 | 2.0, 8.2 |
| redact | 50 | 1.0 | 7.4 | 10 | 6.3, 22.6 (the checkpoint) |
| index | 38 | 1.2 | 10.9 | 16 | 3.9, 19.1 (the outcome) |

About 27 ms stay unspent to the end, for the tail of the last commit and a 30 ms stall.

## Result

The fewest replicas for the reference on seeds 401 to 403, with admission, at commit 319c37f. The first policy is taken from shortly after
commit 52fbae6, so the difference includes the split's and some of admission's changes.

| | first policy | expected cost |
| --- | --- | --- |
| loaded delays | 673 | 646 |
| default delays | 628 | 623 |
| default delays, 800 replicas, `--max-pause 100ms --congestion 2`: the worst stream's misses | 4.5%, 6.0%, 3.6% | 3.0%, 2.8%, 1.5% |

So of the fall from 684 to 623, 11 replicas are the seeds, 27 this design, and 23 the recalibrated delays. The gain grows with the tail of
the delays. With short ones the limit is the peak of coinciding bursts, where admission refuses, and budgets change little.

## Each mechanism by itself

The reference at 606 replicas with default delays and admission, for 30 s, at commit 56d1dbc, with `--policy deadline:NAME=0`. The
figures are the misses of the worst stream, on a seed with a high peak and one with a low peak.

| off | seed 11 | seed 13 | reading |
| --- | --- | --- | --- |
| nothing | 0.71% | 0.53% | |
| `regroup_gain` | 26.0% | 26.7% | 15 replicas of padding, all at one stage |
| `price_gain` | 9.1% | 2.7% | a constant price neither corrects the split nor clears a backlog |
| `kept_item_time` | 13.4% | 0.54% | prevents a collapse at the peak |
| `ready_score` | 3.1% | 0.53% | saves 14 replicas of setup, and leaves 11 of them idle |
| `drain_gain` | 0.57% | 0.60% | nothing here. Under pauses and congestion at 800, with loaded delays, the 150 and 200 ms classes missed 6.3% and 1.5 to 1.9% with it, and 6.9 to 7.4% and 2.6 to 3.5% without |
| `margin_gain` | 0.52% | 0.56% | nothing here. At 720 with a 2 ms round trip and 4 ms commits: 2.2% and 1.4% with it, 2.8% and 1.6% without. Under pauses a limit of 40% was harmful, so it is 15% |

## The path, with its failures

Figures are the misses of the worst stream unless they name the class, with loaded delays, without admission, over 20 to 24 s.

1. **A fixed price worked at once**: 0.75% at 640, against 1.34%. A price of 0.03 gave 2.0%, because a backlog grew, and 0.3 gave 1.9%.
2. **On 26 generated and small workloads it gained nothing** (geometric mean of the minimum 1.003 of the first policy's, and 1.000 in the end).
   Their fleets are set by the peak of a burst at one stage, and not by the reserve. It took four corrections to draw even, below.
3. **Dropping `kept_item_time` was a wrong guess.** On the reference a floor from the queue's drain time replaced it (1.41% and 1.04%
   against 1.70% and 1.01%). On `random-17` the fleet then collapsed for good, at 45%: a backlog gave every class the same small
   slack, and the mean batch halved to 8. Equal slack minimizes the cost of a given backlog, but not the next second's backlog.
4. **The solver believed that a small `max_batch` could use its item time.** With `max_batch` 4 it planned 9.9 ms of which 3.8 were
   used, and starved the bottleneck. It now charges only a full batch. With a price that follows the backlog more closely, that took
   `random-23` from 8% to 1%, and `random-24` from 5% to 0.3%.
5. **The allowance for a batch's own error counted twice**, since the histogram includes the error of urgent batches, and it also cut into
   the floors that prevent collapse. It now covers only the excess variance.
6. **A price needs range.** Limited to 0.5, `random-21` missed 8.6% and `random-18` 3.0%; limited to 2, 0.6% and 1.1%. It also rises
   faster than it falls, because `random-23` has only about 50 ms of slack to buffer a burst with.
7. **The old overload rule caused most misses at the limit.** A trace of late requests showed 11 ms of item time granted at 3 ms of slack:
   whenever bulk work had waited for half of its deadline, every batch was forced to twice its setup. The class missed 3 to 4% in those
   seconds. The price replaces that rule (`pressure_gain`).
8. **A convex hull was wrong.** It made the solver one pass, but a unit test showed that 5% of 300 ms pauses raised a 60 ms request's reserve
   from 19 to 35 ms, for nothing. The solver now tries every segment.
9. **The drain floor killed goodput** at twice the capacity (0% of it, target 70%), because it was sized for a queue that could not be
   drained in time. It is now at most twice the setup and half of the slack.
10. **Heavy tails overloaded the fleet.** On the real cluster at 640, 2% of host steal shrank the batches until a quarter of the worst
    stream was missed. Each request's choice was right at its price, but admission kept the backlog short, so the price never rose.
    After a refusal it now rises with the weight of the tail. With a 0.8 ms round trip, default commits and admission:

    | jitter | before: refused, worst stream | after |
    | --- | --- | --- |
    | 0.95 | 19,566, 15.2% | 0, 4.6% |
    | 1.1 | 84,515, 27.1% | 216, 25.0% |

    Refusals alone must not raise the price: a flooding stream would then buy capacity with the other streams' deadlines.
11. **The mean and deviation of the dispatch latency timed prefetch badly.** After a pause on the real cluster, batches were sent 8 to 19 ms
    early for seconds, and waited at their workers. Two quantiles by stochastic approximation replaced them.
12. **Spare replicas became batches that no leader could send**: 31,000 to 34,000 a second at 800 replicas under pauses and congestion. The
    leader's batch rate now sets a floor on the price, and the same runs sent 26,000 to 30,000; a calm one sends 19,000. This has a cost. With a
    2 ms round trip and 4 ms commits, 900 replicas in one cell missed 1.3% with the floor and 0.9% without, at 33,500 batches/s.

## A surge bought capacity with other streams' deadlines

On `demo` with 30 replicas, the 2 s stream at four times its rate made the 150 ms streams about 20% late for two seconds. We suspected the
reservation of workers for short batches, but doubling it only added refusals. `price_gain=0` removed three quarters of the misses. The surge's
backlog raised the price, and tight requests gave up their reserve for work that admission refused a second later anyway.

A constant ceiling does not work: 0.1 still left two thirds of the misses, and other workloads need 2. The ceiling now follows the tightest class's misses above 1%.
Three conditions came from failures:

| without | failure |
| --- | --- |
| releasing it when urgent requests queue behind each other | `random-216`, whose backlog is the tight class itself, missed 20% instead of 0.1% |
| requiring 1.25 times the reserved rates | heavy-tailed delays lowered the price, and 8% were refused |
| admission counting the smaller batches | a tight stream's surge starved bulk work, 9.8% of a stream, without a refusal |

A trace also showed tight requests waiting about 7 ms per stage, of which the histograms recorded at most a quarter of a batch. Small pools now record up to three
gaps between free workers. By itself that took `demo` at 24 replicas from 0.95% to about 0.7%.

Late requests of the other streams per 10 s run, and the geometric mean of their worst stream's misses, over the 48 seeds used for tuning:

| four times the rate of | before | `limit_gain=0` | after |
| --- | --- | --- | --- |
| the 2 s stream | 274, 4.7% | 255, 4.4% | 100, 2.0% |
| a 150 ms stream | 56, 2.4% | 78, 3.4% | 31, 1.4% |

The feedback needs misses to act, so the protection is not complete.

## Throughput at the peak

With admission corrected, the reference fails only where coinciding bursts exceed the fleet. These tries measure that case: thousands of late requests at 586
replicas without admission, over 30 s, on seeds 11 and 16. None was kept.

| try | late | idle replicas |
| --- | --- | --- |
| none | 229, 87 | 16.8, 17.8 |
| prefetch behind batches of any uncertainty | 208, 65 | 13.2, 14.8 |
| behind twice the uncertainty, which a backlogged stage also tolerates | 151, 59 | 14.7, 15.9 |
| prefetch one standard deviation earlier | 277, 86 | 16.4, 17.2 |
| a request keeps up to 15 setups of item time, not 5 | 110, 36 | 16.2, 17.9 |
| that, with the third row | 52, 33 | 14.0, 16.2 |
| two or three replicas moved from the last stage to earlier ones | 314 and 342, 136 and 102 | |
| a window of 16 batches; `regroup_gain=6`; `ready_score=1.2` | 297, 87; 246, 86; 293, 100 | |

**Wrong guess:** that about 19 replicas idle for want of prefetch behind long batches. Prefetching behind all of them recovers 3 to 4, and setup rises by nearly 3. About 4 of the
rest are the workers' own 0.3 ms per batch.

Keeping more item time looked like a clear gain, and `low-batch-gain` at 165 replicas went from 21 and 23% to 9 and 17%. But with admission the reference at 608 on seed 401 went from 1.2% to
2.8%, and of 64 generated workloads at their smallest fleets 15 failed instead of 5; with the prefetch change, 3.6% and 12.

## Without a measurable gain

At 620 to 628 replicas, on two to four seeds. The class's misses vary by about 0.1% between such runs, which is worth two replicas.

| idea | result |
| --- | --- |
| urgent work on the fastest replicas | 2 replicas less setup, but the 150 ms class missed 1.05 to 1.3% instead of 0.9%, and the 200 ms class 0.5 to 1.0% instead of 0.2%: they wait for half of the workers |
| prefetch later (the 40th percentile), never behind uncertain batches, or behind more of them | each trades setup for idle time one to one |
| reserving for a document's own cost error at later stages | 0.87 to 1.03% against 0.90 to 1.13%; worse on generated workloads. Removed |
| rounding item time up by part of an item | no change |
| a margin in proportion to a loose deadline's surplus | worse: requests are shed earlier |
| a lower price instead of a margin, for a class that misses | no change |
| no least item time | 1.10 and 1.13% against 1.03 and 1.01% |
| 30% more workers reserved for short batches | worse by 0.1 to 0.2% |
| a price that rises twice as fast with the backlog | at 592 replicas with default delays, it trades refusals for late requests, and neither holds |

Not built, by arithmetic. Hedging a stalled urgent batch: the stall is known after 5 ms and a second run takes 20 ms, which saves 5 of its
30 ms. Learning a document's difficulty: a batch of ten items gives one time. Enqueueing while the checkpoint commits: the batch cannot start
before the commit, so it hides only the 1.2 ms wait at that stage, about 2 replicas.

## What to try next

- Shorten the tail of the two commits. It sets most of the 27 ms reserve, which is worth more than any rule in the scheduler.
- Equalize misses between the streams of a class. The worst stream misses 1.2 to 1.5 times its class's mean.
- Let the price move replicas between stages. For generated workloads the split decides the fleet.
