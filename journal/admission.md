# Admission control

**Problem.** Refuse what cannot be on time, within milliseconds and so at the gateway, but nothing else: a refusal counts
against a fleet just as a late result does. Two measurements pull in opposite directions:

- the share refused at the smallest fleet that holds with `--admit-all`, over 16 workloads;
- the worst stream's on-time share of accepted requests under `overload` at 270 replicas.

All figures are from the simulator. "Short overload" is `overload` with both floods cut to 10 s in a 30 s run, which about
doubles the weight of their starts. Each row is one seed, and differences under half a point are noise.

## First design: unfinished work by deadline

The backlog was all unfinished work, and had to fit into 70% to 92% of each horizon. It failed both measurements. At the
smallest fleets it refused 9.6% of `random-1`, 2.3% of `random-16` and 1.2% of `random-3`; `random-1` needed 626 replicas
instead of 477. Yet the first half second of each flood made 8,000 to 10,000 requests late.

Both have one cause: running requests were counted like waiting ones. A busy fleet whose batches use the whole deadline looked
overloaded. A quiet one seemed able to take a deadline's worth of work at once, which then all waited at the first stage.

## Steps

| step | short overload, worst stream | late in the tight flood | late at triple load | `random-1` refused |
| --- | --- | --- | --- | --- |
| first design | 90.2% | 5.3% | 4.3% | 9.6% |
| count only waiting work, by the time at which it must start | 91.3% | 5.4% | 1.7% | 0 |
| restrain a tier that is being refused while outcomes are late; reserve half a setup time of slack | 93.6% | 3.5% | 1.5% | |
| less urgent work makes way only gradually | 97.0% | 1.2% | 0.9% | 0 |
| 1.5 instead of 2 times the offered rate as headroom, and a shallower bucket | 98.3% | 0.6% | 0.6% | |

**Less urgent work.** The plan assumed preemption, and so gave a tight flood nearly the whole fleet at once. Batches are not
preempted, and tight requests at that utilization are late. Shorter plan periods (40 ms), faster rate estimates (30 ms) and
smaller slack were tried first; each left the worst stream between 92.6% and 94.4%.

**Restraint.** A single level that spread from floods to reserved traffic also refused streams inside their reservations, and
2.4% of `random-1`. It is now kept per tier, and rises only while that tier is being refused anyway.

**The start of a flood.** With only the tight flood, other streams still lost up to 5% of their requests to refusals, all in
its first half second, while it spent its burst allowance in competition with real bursts. Letting bursts borrow from floods and
keeping 15% of the capacity from floods did not change that. Counting a stream as a flood from 4.5 times its reserved rate
left no refusal in the worst streams on three seeds.

**The last trade-off** is how much of the buffer bursts may fill. Full `overload`, seeds 1 to 3:

| buffer share, share of the deadline in batches | worst stream | on time at triple load, requests/s |
| --- | --- | --- |
| 1.0, 0.75 | 98.85%, 99.18%, 98.79% | 21,900 to 22,900 |
| 0.85, 0.75 | 99.08%, 99.33%, 98.97% | 22,700 to 23,000 |
| 0.75, 0.7 | 99.32%, 99.56%, 99.25% | 22,600 to 23,400 |

The code has 0.8 and 0.7. At a share of 0.9, six of eight generated workloads still lost 0.1% to 1.1% of their requests to refusals
at the smallest fleet that holds without admission control, so admission is not yet free there.

When all 250 workers paused for 200 ms, about 100 requests were refused, and 98.8% of those sent in the 200 ms after the pause were on time.

## Second design: refuse late, then firmly

That design had one limit for two purposes. It was too strict for a fleet that just holds, and too lax for the first 100 ms
of a flood: its restraint began at 0 and rose only with late outcomes, which come a deadline later.

Now each tier is admitted up to an optimistic limit. Once its demand clearly exceeds that, requests are refused in any case,
so the limit falls to the plan's at once. Gateways police a burst with a bucket of 4.5 times the reserved rate, and no longer
borrow for it.

Here "short overload" has 6 s of each flood in a 16 s run, on 270 replicas, which weighs their starts about four times as
much as `overload` does. Both columns use the scheduling policy of 52fbae6.

| | before | after |
| --- | --- | --- |
| generated workloads with refusals of 0.05% or more, of 12, each at the smallest fleet that holds with `--admit-all` | 8, up to 1.69% | 2: 0.16% and 0.47% |
| short overload, late of accepted in the worst stream, seeds 1 to 3 | 2.58%, 1.98%, 2.71% | 0.75%, 0.70%, 1.37% |
| late in the tight flood's first second | 1,197, 293, 520 | 1, 54, 1 |
| on time in the worst second of triple load, requests/s | 19,600 to 19,800 | 21,400 to 21,600 |
| `demo` on 47 replicas with one stream at 20 times, worst other deadline, six seeds | 96.0% to 98.3% | 99.3% to 99.97% |

`aligned` at 255 replicas had 98.97%, 99.23% and 99.17% in its worst stream on seeds 101 to 103, against 99.44%, 98.98% and
99.17% with `--admit-all`. At c8db4a2 the full `overload` had 0.17%, 0.21% and 0.21% late in its worst stream on seeds 11 to 13,
and at least 20,600 requests/s on time in every second of triple load. On 13 further generated workloads at their smallest
fleets, 11 had no refusal. `random-35` lost 0.18%, but 2.7% of one stream, and `random-32` 0.41%: admission is still not free everywhere.

### Each mechanism by itself

One mechanism off at a time, at 5108f3d. Its scheduler needs fewer replicas than the one for which the generated workloads' fleets were sized.

| off | measure | with it | without it |
| --- | --- | --- | --- |
| optimism | refused in `random-32`, `35`, `41` and `43` | 0.24%, 0.48%, 0, 0 | 1.34%, 0.63%, 0.94%, 0.04% |
| optimism | short overload, worst stream | 0.35%, 0.44%, 0.66% | 0.26%, 0.43%, 0.88% |
| the fall to the plan's limit | short overload, worst stream | 0.35%, 0.44%, 0.66% | 0.58%, 0.57%, 1.10% |
| the same | on time during the tight flood, requests/s | 21,000 | 24,000 to 25,000 |
| bursts count as less urgent work that blocks | late in the first second of triple load | 8, 23, 23 | 186, 152, 113 |
| a flood starts at half restraint | `demo` flood, worst other deadline, six seeds | 99.62% to 100% | 99.45% to 99.9% |
| shed work is counted apart | refused after a failover, six seeds | 0 | 4,641 on one seed, 0 on five |
| a stall is no surge and no loss of workers | refused in 30 s with pauses of the leader of 10 to 100 ms | 12, 1, 4 | 158, 1, 2,017 |

The fall has a price: a tight flood gets about 3,500 requests/s less than the fleet could serve. The half restraint mattered
more with the older scheduler, under which a 300 ms stream of `demo` was 91.4% on time without it.

### What failed

- **Optimism as a higher rate** (1.4 times the capacity) grants 40 ms of waiting whatever the deadline. That was too much
  for 150 ms, with 1,200 to 3,300 requests late at the start of triple load, and too little for `random-3`, whose deadlines
  begin near 650 ms. As a share of the deadline it suits both. Shares from 0.25 to 0.35 gave about the same.
- **Optimism without the peak bucket** made the tight flood's start worse than before: about 1,600 late requests.
- **A bucket of 0.1 s** instead of 0.05 s of the reserved rate let 150 to 540 requests be late at the flood's start, instead of 20 to 140.
- **Letting the flood yield before bursts are restrained** delayed the reaction to triple load by half a second, because the flood tier had nothing to yield.

**Not fixed:** a surge that stays under 4.5 times its reserved rate is a burst until its allowance ends, and may saturate the
fleet. On `demo` with 30 replicas, the 2 s stream at four times its rate made about 250 requests of the 150 ms streams late within
four seconds. The plan was feasible and no tight work was waiting in it, so we suspect the wait behind long batches in pools of five.
The cause was [the price](slack-budgets.md#a-surge-bought-capacity-with-other-streams-deadlines).

### Refusals that had nothing to do with load

| symptom | cause | change |
| --- | --- | --- |
| slow streams counted as floods after minutes | at a mean of exactly the reserved rate, the used allowance is a random walk without drift | it refills below 1.05 times that rate |
| the capacity fell from 780 to 35 for one plan | one slow commit made every `at_most_once` batch overdue, and so its worker unusable | the peak count of the last 200 ms |
| about 900 refusals after a failover | the first Demand reported the requests of the outage as those of 20 ms | a new term clears the counts |
| 290 refusals at a real handover, and 50 to 100 at a gateway's restart | no cost per request yet, only part of the workers, and no share for a new gateway | bursts are not limited for the first 200 ms, and a gateway gets at least an even share. The next run had 3 |
| refusals just after a cold start | requests that a gateway had offered without a model counted as free | the Demand says so |

## The plan disagreed with the scheduler

Of 39 generated workloads, each at the smallest fleet that holds with `--admit-all`, four failed with admission. The reference at 592 replicas
held on five of six seeds without admission, and on two with it. Printing the plan at the first refusal showed two errors.

**One batch size for all stages.** `random-217` lost 8.5% of a stream with queues of a few milliseconds. The plan assumed batches of 8
everywhere, while the scheduler gave the bottleneck the other stages' slack. Each stage's setup is now scaled by the batches that the
scheduler plans over those assumed. The scheduler also plans small batches to use idle workers, so normally the correction only raises the capacity. It
fades while work is shed: without that, `random-313` was 10.6% late in a stream with no refusal, and with it 6.4%.

**Bulk work was overdue too early.** At the reference's peak the 2 s streams wait for over a second. The plan took them to be overdue once full batches no
longer fitted, counted them in the shortest horizon, and refused the bursts of 150 to 500 ms streams. Waiting work may now give up 35% of its
item time. At 60% or more, a peak that really exceeds the fleet was accepted and late (30,627 requests at 602 replicas on seed 401, against 6,731 late and 9,460 refused).

| | before | planned batches | and the later start |
| --- | --- | --- | --- |
| refused in those 39 workloads; how many fail | 15,864; 4 | 4,122; 3 | 2,463; 2 |
| the same in 24 that were not used for tuning | 1,238; 2 | 50; 0 | 76; 0 |
| reference at 592 for 30 s, worst stream on seeds 13, 15 and 16 | | 2.49%, 2.25%, 5.96% | 0.84%, 0.63%, 0.74% |
| `overload`, seeds 11 to 13: late of accepted in the worst stream | 0.16%, 0.27%, 0.22% | 0.16%, 0.23%, 0.22% | 0.15%, 0.23%, 0.25%, with a share of 50% |
| on time during its tight flood, requests/s | 21,300 to 22,000 | 24,100 to 25,100 | the same |

With all of these changes the reference needs 609 replicas instead of 623 on seeds 401 to 403, one of which was used for tuning, and 604 instead of 612 on the fresh seeds 801 to 803.

The middle column includes the scheduler's price limit. In two other sets, of 25 and 26 workloads, it cut refusals from 1,907 to 1,089 and from 16,330 to 2,838, but
failures went from 2 to 3 and stayed at 6: at the smallest fleet, refusals partly turn into late requests. **Not fixed:** `random-214` still loses 2.6% of a stream. And on a fleet slightly too
small for its bursts, `random-504`, with a 77 ms deadline, is 3 to 6% late with no refusal, before and after.

## After a failover

A new leader recomputes about 30,000 requests, and we expected them to delay new ones in the queues. In the simulator they
hardly did: with `--admit-all`, 98% or more of new requests were on time in most 200 ms steps. **Admission was the cause.** It
counted the late lane as due within the longest deadline, and the inherited requests' late outcomes as its own error, and so
refused every burst for as long as the backlog lasted.

The reference at 720, 720 and 760 replicas, without a leader for 0.3 s:

| | refused, from 0.2 s after the election | on time in the first second of that |
| --- | --- | --- |
| before | 11,418, 13,063, 7,867 | 84% to 87% |
| after | 0, 0, 0 | 97.7% to 99.9% |

Three changes to the late lane were tried on six seeds and dropped. Keeping 1.5 times as many workers on short batches changed
nothing. Giving those workers no late batch at all raised one seed's refusals from 1,500 to 5,900. Shedding after 20 ms instead of
100 ms, at a third of the backlog, changed the late requests by -25% to +1% on five seeds and nearly tripled them on the sixth.

On real processes at a quarter of the reference, with the data in memory, 99.5% of new requests were on time 0.2 s after a
kill. Later dips remained, one of them for the 0.5 s in which the killed node read its log on the same machine.

At 4a68f04, in one such run with 1 s of steal, 99% were on time again 0.1 s after a kill and 0.4 s after a pause. In one run of
`restart-nodes` at that load, 99.65% were on time during the change, but only 98.87% of the worst stream over the 20 s run. The full
load could not be judged on that busy machine: under 40% were on time before the first fault.

## The platform's own limit

The cost model cannot see a saturated log, so a standing commit delay lowers a byte rate. The first rule cut it to 0.85 times
the *admitted* rate every 100 ms. That fed on itself: the limit fell to 6,000 requests/s and recovered by 1,500 a second. It now
follows the best *finished* rate of the last five windows.

It could still feed on itself when the delay was no queue: on a busy machine a cell refused up to 90% of the load for two seconds while the
stages were idle, which we attribute to this rule. It now cuts again only while the delay rises, accepts a delay that three cuts have not reduced, and leaves a new
leader alone for 0.5 s. That is tested against a model of the log; we have no comparison on real processes.

## Third design: one table of backlogs

**Problem.** The second design granted each stream a token bucket sized from its usual rate. So it refused bursts that an idle fleet had room for,
and it accepted work behind a stuck or retrying stage. `GenerateVaried` and `planning/property` were written first. On 61 tuning workloads, in the simulator
of the time, the second design was free on 23, on time on 7, and isolated on 31.

The new design grants volumes, not rates: a backlog and a limit per deadline class and stage. Rates, tiers, buckets per tier, optimism, three restraints, the batching
correction and the cold-start limit are gone. Three loops remain: the throttle, the platform's byte rate and the payload window. The count of constants fell less than we
hoped, to about 60.

Tuning used seeds 1 to 56, of which 24 to 46 were quick and feasible enough for one run. The scheduler and the simulator were replaced meanwhile, so compare only
within a row. Every figure is one seed on a machine at a load of 40 to 170. "Short overload" has 3 s of each flood, on 270 replicas.

### Each mechanism's own gain

| mechanism | measure | without | with |
| --- | --- | --- | --- |
| the table and a throttle alone | workloads on which admission is not free | 38 of 61 (second design) | 0 of 46 |
| overcommit 1.5, 1.0, 0.7 | not free; not on time, of 46 | | 0 and 33; 2 and 19; 11 and 11 |
| arrivals of tighter classes shorten a limit | not on time, of 33; late at triple load | 20; 5,445 | 10; 404 |
| looser batches hold their workers | late in the first second of the flood; of triple load | 6,562; 3,160 | 3,417; 116 |
| but a class keeps the workers that it uses | worst stream of the reference near its minimum | 94.96% at 606 | 99.35% at 600, as with `--admit-all` |
| the surge term | late in the flood's first second | 487 to 3,417 | 5 to 107 |
| the surge only beyond the capacity | worst stream of `spiky`, at 160 and then 152 | 95.97% | 99.1% to 99.6% |
| kept batching is at most some setups | not free; not on time, of 33 | 4; 10 | 0; 14 |
| exposure: the throttle spares low ranks | worst loss of others' reserved traffic in `varied-7`, `9`, `34` | 71%, 61%, 23% | 35%, 6%, 3% |
| blame by the backlog at admission | refused with heavy-tailed platform delays, of 149,024; late | 9,804; 3,604 | 0; 6,791 |
| heavy requests must fit tighter classes | misses of the 150 ms streams in a surge of the 2 s stream on `demo` | 5.7% | 2.4% |
| a stall adds to the backlog | accepted in seconds 1 to 20 of the audit's stuck stage | 440 | 0 |
| queued retries count a setup each | late of accepted, real cluster whose mixed batches fail | 13% | 6% |
| the throttle falls when the fleet grows | refused in the last 4 s of scaling up from 6 replicas | 4% | under 1% |
| time outside the stages limits bytes | a model of a dispatcher at twice its capacity | unlimited queue | under 1% late, over 80% goodput |

The exposure row also includes the bound on the throttle's rise. The payload window was not measured again.

### What failed

- **Measuring each stage's throughput under backlog**, to replace the predicted one. It cut the mean late share from 1.19% to 1.07%, but it mistook small batches at a low price for a
  slow stage: `varied-4` was taken for 40% of its capacity. Not free went from 1 to 3. Padding and retries are now counted from the scheduler's totals instead.
- **A histogram of the backlog by start time** gave the same results as one number per class, so it went.
- **A derivative term in the throttle** fixed the flood's start, but noise in small pools made 15 of 33 workloads not free.
- **A surge term from the excess over the spare capacity alone, or capped by the backlog,** left 3 to 10 times as many late on `demo` and in the short overload.
- **Raising the platform's rate by 25% a window once its queue had drained** was a sawtooth with a quarter late. It now waits for 3 s without a queue.
- **Wrong guess:** that the limit for a tight class was right and only its backlog was seen late. Requests were late at half of the limit, since waiting shrinks their batches.
- The first version needed more replicas for the reference. We had checked 8 and 15 s of it, at a fleet with room; the fault showed only in a long peak at 606.

None of the dropped variants is on main; each was a few lines behind an environment variable.

### What is left

On the 57 feasible workloads of seeds 1001 to 1060: free 43, on time 47, goodput 53, monotonic 48, isolated 31. There was no time for 200 or for `unbeaten`, and the run
predates the floor on a class's workers and `lastingRateShare`. The target of 98% is missed on all of them. The 38 of 61 above and these are different seeds.

| | second design | third |
| --- | --- | --- |
| `late-not-refused`, 7 replicas: late of accepted; on time of offered | 8.1%; 84.9% | 0.1%; 87.6% |
| `overload`, 270, seed 1: late of accepted in the worst stream | 0.25% | 0.38% |
| on time per second in its flood; at triple load; in the worst second of that | 24,857; 24,193; 20,911 | 24,300; 25,086; 10,075 |
| late at triple load; refused outside the two overloads | 398; 1 | 2,429; 2,337 |
| `reference`, 604, seeds 801 to 803 | holds | holds, with no refusal |

`lastingRateShare` came last. At 1, `aligned` on 229 replicas had 2,691 refusals and did not hold; at 0.75 it has none. The price is about 1,500 late requests instead of 300
in the first second of triple load. In the full `overload` the worst second fell from 22,431 to 10,075 on time, by send time; we suspect that the throttle overshoots while the larger
backlog drains, and it is released slowly afterwards. So `overload` is worse than before at triple load. We put the fewest replicas first. Before that change, `spiky` for 30 s held at 144 with `--admit-all`, and at 152 with admission; the Azure trace held at 15.

Free admission and isolation conflict. For its first 100 ms a flood looks like a spike that fits, and a fleet that just holds its spikes makes other streams late during them.
We chose the middle. The way out may be for the scheduler to serve reserved requests before surplus, which needs a bit on each item.
A run of a slow workload is only twelve deadlines long, so one episode before the throttle rises decides its late share.
`varied-45` and `varied-18` are late with empty queues, which admission cannot mend.

## The throttle's windup

**Problem.** The regression of `overload` above. Printing the throttle and the backlogs every 100 ms on seed 1 showed two causes.

1. Under triple load the tighter classes took most of the fleet for seconds, so the 2 s class was late with a backlog of 670 ms against a limit of 1,400 ms.
   The limit assumed that a quarter of the tighter traffic would end.
2. Those requests became due 2 s after their admission, and raised the throttle from 0.58 to 3.07 in 0.8 s, although all had been admitted before that rise.
   For 300 ms nothing was admitted. The bound on the rise covered two time units, which is half of that deadline. Ten seconds later the throttle
   was at 2.75, and after the overload its own refusals of 2% kept it from being released.

**Change.** A late request is discounted by the throttle's rise since its admission. This replaces `laggingLevel` and `maxThrottleLead`. And `lastingRateShare`
gives way to `overloadRateShare` while requests are refused, so the limits of a run without refusals do not change.

`overload` at 270, in the 15 s of triple load. Seeds 1 and 11 to 13 were used for tuning. The rows marked * are a prototype whose discount could exceed 1.

| variant | seeds | late | on time in the worst second | refused outside the overloads |
| --- | --- | --- | --- | --- |
| before | 1 | 2,429 | 10,075 | 2,337 |
| the discount alone * | 1 | 3,416 | 19,123 | 115 |
| and a share of 1 in overload * | 1 | 1,655 | 21,926 | 66 |
| the discount and a share of 1 | 1 | 2,253 | 20,477 | 23 |
| the discount and a share of 1.3 (chosen) | 1 | 1,213 | 23,593 | 1 |
| before | 11, 12, 13 | 5,138, 3,133, 3,818 | 11,324, 12,432, 15,528 | 4,350, 2,332, 1,284 |
| the discount and a share of 1 | 11, 12, 13 | 5,591, 2,773, 4,704 | 16,857, 23,299, 19,868 | 716, 203, 98 |
| chosen | 11, 12, 13 | 1,665, 2,368, 1,188 | 23,109, 23,580, 23,436 | 64, 41, 0 |
| before | **21, 22, 23** | 1,492, 1,351, 4,807 | 21,825, 24,070, 13,230 | 143, 164, 1,795 |
| chosen | **21, 22, 23** | 1,081, 985, 1,549 | 22,641, 24,799, 21,831 | 0, 0, 0 |

The worst stream's late share of accepted went from 0.37%, 0.51% and 0.83% to 0.35%, 0.35% and 0.56% on the fresh seeds. It rose from 0.38% to 0.41% on seed 1, and from 0.53% to 0.89% on seed 12.
`reference` at 604 and `aligned` at 229 hold on seeds 801 to 803 with no refusal. `spiky` for 30 s is unchanged at 152. At 148, where it fails either way, it has 209 refusals instead of 183.

In `routes` at 560, a fivefold flood of team-03 got other streams refused: 857 requests on seed 1 and 14,350 on seed 21. Now it is none on either. On seed 1 the discount alone did that. The throttle is still shared by all routes.

**What failed.** None of these is on main.

- **A floor on the throttle that rises with the refusals** (by 0.8) cut the late requests on seed 1 to 1,260. But the tight flood's goodput fell from 24,300 to 21,200 requests/s, and `routes` refused other streams again.
- **A share of 1 at all times, or one that falls with the slack,** left 2,100 to 2,500 late in 8 s of triple load, no fewer than 0.75.
- **Halving the looser classes' limits in overload** was as good as the share of 1.3, and would have been one more term.

**Not fixed.** The second design still has fewer late requests: 398 against 1,213 on seed 1, with a lower goodput of 24,193 against 26,302 requests/s. Some are tight requests in the first 300 ms of the overload,
before any feedback. The release is as slow as before, and refusals that the throttle itself causes still delay it. The properties were not measured again on seeds 1001 to 1060.

## Fourth design: one account per tier

**Problem.** A reservation was a weight in one test, under one throttle. A reserved stream had 88% on time beside a bulk flood that lost a worker, 74% after 2 s of another
stream's giant documents, 73% beside large payloads, 77% beside a slow route of its class, and 97% beside a flood on another route. Now each has 99% or more in the simulator.

**Two accounts were not enough.** With only reserved and surplus, isolation failed on 30 of 67 tuning workloads. The victims were mostly streams with spikes
whose mean is their reservation: they shared the flood's account. Hence the burst tier.

All figures are one simulator run. They were taken at different steps, so compare only within a row. "Short overload" is `overload` on 270 replicas with a flood of 5 s and 10 s of triple load.

| mechanism | measure | without | with |
| --- | --- | --- | --- |
| the queue of long requests | reserved stream on time beside giant documents | 94.4% | 99.99% |
| the surge term | short overload: others' misses in the flood | 820 | 2 |
| the overload margin | short overload: late | 16,573 | 3,802 |
| the price limit | 150 ms streams of `demo` on time in a surge of the 2 s stream | 79% to 82% | 97% |
| a second square root of short workers | their late requests, of 28,239 | 1,105 | under 847 |
| the correction | on time with saturated dispatchers, of 184,072 | 42,179 | 97,444 |
| the correction | short overload: late | 1,823 | 3,802 |
| deferral | short overload: others' misses; late | 8; 1,887 | 2; 3,802 |
| skipped stages take no slack, and short queues overrule the model | a tight stream that skips a slow stage, on time | 29% | 100% |

So deferral has no proven gain of its own on that workload, and the late count at triple load varies twofold between similar variants.

### What failed

None of these is on main.

- **Removing the price limit**, or replacing it by a cap that follows the queued share of surplus: 93% to 98% in the row above, and a low price for ever beside an unreserved bulk stream. It stays.
- **Late requests raising the stage's overload level**: 14 instead of 15 of 24 workloads were over 1% late on a small fleet. That was not worth a loop.
- **A surge term without the test for excess load** refused 1,561 requests of the reference at 606 replicas.
- **Judging a late request by the uncorrected backlog**: a risen correction made later misses count for nothing.
- **Correcting reserved requests at all times.** On noisy separate machines it refused 16% of the reserved 150 ms requests, which were late from network delays. They are now corrected only at a saturated stage, or once their reservation has shrunk.
- **Wrong guess:** that the tail penalty only worked around admission. Without it, tight batches starve the loose streams on noisy hosts, even with `--admit-all`.

### What is left

The target of 95% for `free` and `isolated` on 200 unseen workloads is missed. Only 13 feasible workloads of seeds 1001 to 1019 were run, before the last change above:
`isolated` held on 11, `free` on 8 and `on-time` on 6. On 24 hard tuning workloads the third design failed `isolated` on 17, `free` on 5 and `on-time` on 7; a late variant of this one
failed on 7, 12 and 9. So isolation was bought partly with `free`: the surge term cannot tell the start of a spike from that of a flood.
Short overload has 3,802 late requests instead of 793, and 509,721 on time instead of 489,403. The count of constants did not fall.

## Fifth design: tiers that matter only in an overload

**Problem.** On the 69 feasible workloads of seeds 1 to 72, the fourth design was free on 42, isolated on 53 and on time on 37. Counting each refusal by the term that caused it, and each
late request of the other streams by its tier, gave these causes.

| property | cause | evidence | change |
| --- | --- | --- | --- |
| free | the surge term refuses the start of a spike that fits | 16 of 26 failures went without it | removed, with five constants |
| free | deferral concentrates the misses of a spike that just fits on its own stream | `varied-13`, `17`, `61`: late with no refusal | bursts are deferred only in an overload. The queue is then ordered anew |
| free | the margin feeds on its own refusals | `varied-20`, `72` | no margin below a threshold |
| isolated | one stream's giant documents changed the class's mean request and padding, so the others' requests were charged more | `varied-9`, `19`, `59` | a request is charged by its own cost only |
| isolated | giant documents were bursts, and a reservation of total work could land on one small stage | giant cases failed on 10 of 16 hard workloads, and on 4 after | unusual requests get no burst tier, and are charged by the stage where they grew |
| isolated | a request moved to the late queue for lack of an item time that `max_batch` does not allow | `varied-5`, `24`, `32` | the kept item time is at most a full batch |
| isolated | a silent stream's first second of a spike shared the burst account with a flood's start | see the experiment below | traffic below the reserved rate over the last second is reserved |
| on-time | every spike on a small fleet began with a forgotten overload | failures on 22 workloads: 11 with a memory of 2 slacks, 9 with 30 and a threshold | the margin remembers for 30 slacks, and applies to bursts in full |
| pauses | the backlog that a pause leaves raised the corrections for seconds | `reference` at 640 with pauses of up to 200 ms: 7,590 refusals, and 134 after | those outcomes do not count |

### Constants do not move the limit

A two-level experiment of 16 runs varied 15 factors of a prototype, on 40 isolation cases, 18 workloads for `free` and 12 for `on-time`, all chosen because they had failed.
Each number is the change in failures. Every run failed 18 to 24 of the 40.

| factor | isolated | free | on-time | kept |
| --- | --- | --- | --- | --- |
| a second of the reserved rate is reserved | −1.8 | −1.8 | +1.5 | only for a stream that has not used that second |
| bursts are always deferred, up to 8% of the deadline | −0.8 | +2.2 | +0.8 | no |
| the price limit | −1.0 | +0.8 | 0 | yes |
| late work in the queue raises the overload | +0.2 | +1.5 | +0.2 | no |
| late outcomes raise it | 0 | +0.5 | −0.5 | no |
| a burst's backlog counts 0.85 times | +1.2 | −1.0 | 0 | no |
| `lastingRateShare` of 0.45 instead of 0.75 | +0.5 | −1.5 | +0.8 | 0.6 |
| the eight others | within 1.2 | within 1.0 | within 0.5 | |

The values 0.6, and 3 for `overloadMargin`, were chosen among two or three with `varied-55` and the flood on `demo` in view. Both tests pass narrowly.

### What failed

None of these is on main.

- **Strict priority at all times.** It cured most floods, but 20 of 25 hard workloads were then not free. A spike that fits uses all of its slack, so any deferral costs it deadlines.
- **A deferral with a dead zone, or one that follows the reserved requests' waits.** The second was meant to act only when a reserved request is in danger. That is also the peak of every spike that fits: 9 to 14 of 15 were not free.
- **Late outcomes raising the remembered overload.** On-time failures fell from 9 to 6 of 22, together with the full margin for bursts. But the reference at 604 had 2,253 to 13,002 refusals, and pauses 37,120.
- **Prices that ignore bursts and surplus in an overload**, to replace the price limit: 66% late on a small fleet of `varied-15`. Without any limit, the 150 ms streams of `demo` have 86% on time in a surge of the 2 s stream, instead of 97%.
  That surge fits its own deadline for seconds, so no refusal could signal it. The limit stays.
- **Savings that expire**, and **a tier by relative rank**: no gain in isolation, and more failures of `free`.
- **A longer first limit** (a request keeps 0.4 of its batching time, and looser batches yield within one batch time): 6 instead of 10 of 12 were not free, but the flood of `overload` made 2 to 5% of the other tight streams late.
  Even 0.6 tripled the late requests of `overload`.
- **Removing the correction** cost one of 17 workloads in `on-time`, in the variant where late outcomes raised the overload. Without that loop nothing else learns from outcomes, so it stays.
- **Wrong guess:** that the price made reserved requests late at the start of a flood. With a low price 11 of 14 still failed, and with a stronger deferral 5. The price matters in small pools.

### What is left

Seeds 5001 to 5212, of which 207 are feasible. A first run was stopped unread, because `overload` showed a fault of the longer first limit.

| | free | isolated | on-time | goodput | monotonic |
| --- | --- | --- | --- | --- | --- |
| fourth design | 132 | 162 | 122 | | |
| fifth | 177 | 170 | 117 | 189 | 155 |

The target of 95% for the first two is missed. Of the 37 failures of `isolated`, the first was a flood in 30, giant documents in 5 and failing ones in 2. On the tuning seeds, the usual victim
was a stream whose own spike met the start of the flood, while both were in the burst tier.

- `varied-55` is back in the quick test, but without `monotonic`, which it still violates by 7 points. Its fourth replica goes to a stage that is not the bottleneck, and only changes which streams are refused.
- `overload` at 270 is worse: 1.09% of the worst stream's accepted requests are late, against 0.37%. The surge term refused the start of the flood, which is now admitted and late.
- The reference holds at 604 on seeds 802 and 803, and at 606 on 801, with no refusal. With pauses at 640 it has 1,006 refusals instead of 9,122.
- On a real cluster on a busy machine, the reserved stream beside a flood of large payloads had 100%, 89%, 98%, 99% and 90% on time, through refusals. The fourth design had 86% and 99.7%. The cause is unknown.

### Feedback loops

A loop is counted if it changes what it measures. By that rule the core has these 20. The 17 of 4fdd9d6 were not listed, so the rule may differ, but the count has not fallen: the surge term went, and the switch of the order came.

| package | loops |
| --- | --- |
| admission | the overload margin; the switch of the order; ranks; corrections; shrinking reservations; probes; the platform's rate; the payload window |
| scheduler | prices; the price limit; the tail penalty; the reserve for measured delays; the gap between partial batches; shedding; failure accounts; workers' health |
| autoscale | the shortage; saturation |
| steering, dispatch | a shard's penalty; workers that follow the work |

Counting every name in a `const` declaration outside tests, `internal/core` had 370 at 4fdd9d6, with 73 in admission. It has 442, with 74.
