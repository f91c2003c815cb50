# SL1: slow links got a reserved stream with a longer route refused

**Found.** By an independent test of [slow zones](../slow-zones.md), with 25 ms added to all three. A reserved stream with a deadline of 2 s fell to 20% on time, on workers that were 95% idle.

**Causes.** Admission limits the bytes per second under a standing delay, and accepts the delay as usual if a second of that leaves it unchanged.

- It kept one usual delay. Each probe of the shorter route lowered it again, so the longer route's transit looked like a new queue.
- A trial compared only its first and last window. The first lay in the rise of the delay, and later trials met different routes, or were ended by the probes of a tighter stream. That also hit a single route.

**Fix.** Each route keeps the transit time that a trial has accepted, which any shorter sample lowers. Ten consecutive windows with the same delay count as a trial, wherever they begin.

Simulated, with 15, 25 and 35 ms for 11 s and five seeds each. A loss of 1 is one second's requests of the loose stream.

| variant | mean loss | last second under 99% |
| --- | --- | --- |
| before | 2.80 | the last, in every run |
| any ten windows alone | 2.58 | the same |
| a usual time per route, and trials that compare the peaks of four windows | 0.88 | 2 to 10 |
| that per stream | 0.88 | the same |
| and comparing each stream's minima of two trials | 0.69 | 2 to 6 |
| **a usual time per route, and any ten windows** | 0.48 | 2 to 5 |
| and a tolerance that stays for a trial | 0.48 | the same |

With 5 to 10 ms, and one route in half of the runs, the loss fell from 0.93 to 0.05. Twenty runs of a platform that is short of CPU had the same results before and after.

**Not chosen.** A minimum per route from its first request on. A route that first appears in an overload would hide the queue.

**Remains.** The trial itself refuses up to half of the stream for 2 to 5 s. At 50 ms this route's transit is 1.8 s of its 2 s, so it stays late.

**Tests.** `TestSlowLinksDoNotRefuseALooseStreamWithALongerRoute`, `TestUsualTransitTimeOfARouteIsNoQueue` and `TestLatencyThatRisesInStepsIsAcceptedOneTrialAfterTheLast`.
