# Planned changes under load

## Problem

Rollouts, restarts, member replacement, new streams and scaling must keep 99% of offered requests on time. `vireo bench
scenario` performs each with an operator's means while the history is recorded. docs/performance.md has the current figures.

## Replacing the leader failed accepted requests

The first small run ended 11 of 406 requests as `effect_unknown`. Member replacement moved leadership inside the Raft layer,
without the handover that SIGTERM uses, so running `at_most_once` batches were in doubt. It now hands over first.

## desired_replicas kept a small fleet small

A 50 s ramp on a real cluster, at a quarter of the reference, was 91.9% on time, with 163 replicas when it reached full load.
The first guess was too little headroom. Letting the simulator's fleet follow the metric on generated workloads showed a
worse fault: the estimate saw only *admitted* requests, so a fleet that refused most of its load asked for what it had.

Simulated 50 s ramps, as the percentage of offered requests on time, with the final fleet. The formula is
H × peak + P × √peak, with the peak held for N seconds.

| H, P, N | counts refusals | quarter reference | `noisy` | generated 3 | generated 5 | generated 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 1.05, 0.75, 10 | no | 96.4 (195) | 89.8 (236) | 55.0 (79) | 8.2 (79) | 62.1 (181) |
| 1.05, 1, 30 | no | 99.8 (193) | 96.7 (258) | 70.7 (119) | 14.4 (118) | 78.8 (272) |
| 1.1, 1, 30 | no | 99.9 (200) | 99.6 (264) | 76.5 (134) | 14.6 (135) | 86.0 (318) |
| 1.05, 0.75, 10 | yes | 98.7 (184) | 97.3 (240) | 89.2 (222) | 69.7 (834) | 90.0 (364) |
| **1.1, 1, 30** | **yes** | 99.9 (198) | 99.6 (263) | 93.5 (238) | 66.7 (893) | 96.8 (393) |

Other changes to the system landed between the rows with and without refusals. With 120 s ramps the chosen row holds six of
nine workloads in every stream; generated 3, 5 and 6 still miss, at 98.1%, 65.9% and 99.0%. We do not know why generated 5
refuses 30% whatever its fleet. The real 120 s ramp was 99.80% on time, with 98.98% in its worst stream.

## desired_replicas was wrong at both ends

That formula asked for 36 replicas on `demo`, which 25 hold, so the shortage alert fired on a healthy cluster. Yet it was too low for
`random-229`, whose fleet missed 9.6% of a stream, probably because one-second samples flatten its short bursts. One square root per stage stood in
for three different things: short bursts, growth, and waits for a worker. Each now has its own term
([docs/scheduling.md](../docs/scheduling.md#autoscaling)).

In the simulator the fleet follows the metric every 2 s. "Size" is the geometric mean of the fleet over the smallest one that holds the
workload's own, shorter run, so 1 is not attainable. On 22 generated workloads and two seeds of `demo`, added one after the other:

| estimate | size at full load | fail at full load | fail on a 120 s ramp |
| --- | --- | --- | --- |
| the peak second, times 1.1, plus a square root | 1.40 | 2 | 4 |
| smoothed over half of the deadline, times 1.05, plus 0.3 square roots | 1.22 | 1 | 9 |
| growth extrapolated; 0.9 square roots times the share of setup | 1.21 | 0 | 5 |
| 1.5 times the measured growth | 1.22 | 1 | 2 |
| 0.2 square roots for every stage | 1.29 | 0 | 0 |

Smoothing over the whole deadline gave 1.16 but two failures. Two further sets of workloads then each exposed a missing term:

- `random-308` missed 8.2% of a stream with 102 replicas that fit its work, because that stream waited behind one stage's long batches.
  Feedback from misses, divided by where the tightest class waits, took it to 1.9%, including the time to converge. It does little for
  `random-305` (2.0%), whose cause we did not find.
- `random-501` and `random-504` have deadlines of 44 and 77 ms, far below the shortest smoothing time, and missed 1.5% and 5.6%. With
  headroom for that they miss 0.06% and 0.03%.

On 24 workloads from 601 to 626, which were not used for any of this, at commit c004008:

| | size at full load | fail at full load | fail on the ramp |
| --- | --- | --- | --- |
| before | 1.40 | 1 (2.0%) | 4 (up to 10.2%) |
| after | 1.31 | 1 (1.2%) | 2 (2.3% and 3.3%) |

`demo` now asks for 28 or 29. Generated 3 and 6 hold their ramps, and generated 5 has no refusal but 2.6% late in one stream; its
30% of refusals had already fallen to 1% before this work. **Not fixed:** a burst far above those of the last 30 s (`random-322`, 2.4%).
And a starved machine looks like a shortage: in a real ramp with 200 s of steal, the metric rose to 1,236.

## The real ramp was late when workers started

The reference's ramp with seed 755 had 98.18% and, repeated, 97.67% in its worst stream. The simulator had 99.90% on that seed, so neither
the estimate nor the gradual ramp-up of new workers was the cause. Nearly all late requests fell into 200 ms after steps that added 27 to 48 workers.

**Wrong guess:** the start of a process as such. Forty `vireo` processes that start at once and exit, three times at full load, left 152
requests late in the whole run. The difference was the workload file. A ramp has a rate series per stream, 814 kB in all, and each simulated worker
took 100 ms to parse it instead of 2 ms. The workers' copy now omits the series. Both this and the new estimate are in these runs:

| seed | steal | late | worst stream |
| --- | --- | --- | --- |
| 755, before | 1 s | 34,427 | 97.67% |
| 755 | 2 s | 8,471 | 99.39% |
| 761 | 37 s | 4,566 | 99.57% |
| 755 | 200 s | 144,751 | 90.68% |

A step of 40 to 50 workers on the cluster's own machine still makes 1,000 to 4,000 requests late.

## Adding a stream costs nothing

`add-stream` with seed 772 had 98.53% on time during the change. We suspected lost learned state, a cold stream, or the apply itself. None
fits: the apply takes 6 to 12 ms, resets nothing, and the late requests began over a second after it. That seed's bursts coincide in the judged interval, at
72,000 requests/s. A trace showed the dispatcher's loop about 70% busy at the mean rate, and up to 97% at that peak, where any
delay starts a queue. After a delay the loop also sends about 30% more batches, because requests have less slack.

Late requests during the change, of 145,000:

| code | seed 772 | seed 773, without such a peak |
| --- | --- | --- |
| before | 98, **15,167**, 172, 63, 49 | |
| with a shorter search for a batch | 26, 94, and **1,742** with 39 s of steal | 0 |

Seven runs of that seed without any change had no collapse, and we did not catch one in a trace. So the peak as the cause is an inference, and
so few runs do not show that it is cured. A profile of the loop had 17.5% in the search for a ready batch. Stopping once a candidate holds the rest
of the queue saves 14% of the search's steps with identical decisions. A bound on the score of the remaining requests saved 39% of them, but
added as many cheaper ones, and was dropped.

## Leader changes still cost deadlines

At 60,000 requests/s on a busy machine, Raft elected the successor within 2 ms, but it began to schedule 225, 580 and
1,340 ms later. After the ledger's takeover was shortened, a handover at 15,000 requests/s still costs about 900 refused and
2,000 late requests. That misses the target in the two scenarios that move leadership.

The refusals came from the gateway, which dropped its credit when the old leader stepped down. On two contended cores that made the
small `replace-member` test fail, with 7 of 571 requests refused. The old leader now says that its term ended by a transfer, and
the gateway treats it as silent instead of gone: it spends the last grant for at most 200 ms, and the successor receives those
submissions. The test then passed three runs of three on the same cores. The gain under real load has not been measured.

## What could not be measured

The full reference load, on a machine at a load average of 50 to 120, was under 50% on time with no change in progress. The
scenarios there (45% to 54%, without a violation) show safety, and nothing about their cost.
