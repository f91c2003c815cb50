# Generated code, CI's guards, and FollowLoad

## Generated code

vtprotobuf generated two decoders and an encoder for every message: 59,990 lines with the standard code. The copying decoder had four callers, which
now decode a copy of their input. The control plane's messages use the standard runtime. That left 33,614 lines. The standard runtime refuses strings
that are not UTF-8, so a timeline event's text is repaired when it is recorded. Messages that a hot one contains keep their code, which is why the
Raft envelope's rare messages still have it. `scripts/generate` takes 0.8 s with its tools installed.

## The headline

The reference with 5 s of warm-up and 8 s measured takes 8 s to simulate. Before the dispatchers:

| replicas | 565 | 575 | 585 | 600 | 630 |
| --- | --- | --- | --- | --- | --- |
| worst stream on time | 66.9% | 96.7% | 99.03% | 99.47% | 99.72% |

The guard first required that 595 hold (now 601; see [tests under load](tests-under-load.md)), and that 6% fewer do not, so that a gain cannot leave it loose.

## Mutants

They were not in CI, and two stopped being caught within an hour. Random sequences made "request IDs omit the term" harmless, so that mutant now truncates
the sequence. Once dispatchers outlived a leader, a leader's crash no longer lost an `at_most_once` batch, so the run also kills that stage's dispatcher.
The suite took 137 s on two cores, and 45 s on the shared 32.

## The scenario test

It skipped itself after a miss if the load generator had lagged. Beside four busy loops on two cores, one scenario of five skipped, with 13 of 848 requests
refused at a lag of 124 ms. Simply removing the skip would have made it a speed test: the number of refusals is the time that the machine takes to move a leader.
Every run is now judged: no late result, no failure outside an unplanned election, no 1.5 s of unbroken refusals, and refusals in at most a quarter of
the 100 ms intervals. A run without lag must still reach 99% with no failure. A stall no longer excuses failures at a planned election.

A second model reviewed the change: every run that failed the old test fails the new one. A run with lag can now pass below 99%, where it was skipped, so it logs
that. The refusal check passed on an empty timeline, so the timeline's counts must now equal the report's.

## FollowLoad by itself

Commit 9e8ccce with and without the one call, alternately, on an otherwise idle VM of 32 AMD EPYC cores. The reference at a share of its rate, with 4 s of
warm-up and 8 s measured. Gateway CPU per request, in µs:

| requests/s | replicas | without | with |
| --- | --- | --- | --- |
| 6,000 | 120 | 154.5, 147.2, 155.6 | 87.5, 81.8, 88.3 |
| 30,000 | 420 | 38.1, 36.1, 36.8 | 21.1, 22.1, 21.4 |
| 60,000 | 800 | 21.6, 22.3, 23.1 | 13.2, 13.6, 13.1 |

It saves 41 to 43% of the gateways' CPU at each load, so it stays. These runs cannot show an effect on deadlines. At the full rate, 84.2%, 99.999% and 99.998% were
on time without it, and 99.999%, 98.65% and 77.4% with it. The three misses were in runs whose virtual CPUs waited 48, 9 and 146 s for the host; one run that waited 69 s held.
