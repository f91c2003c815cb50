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
