# SP1: a shortage of 20% costs some reservations over 30% (partly fixed)

The goal is 70% on time in every reserved stream. All simulated runs last 14 s, except those of `demo`.

| what is 20% too small | worst stream, by seed |
| --- | --- |
| the fleet: `reference` on 480 replicas | 60, 71 and 63%; up to 3 of 40 streams miss |
| the event loops, with `demo` | 68 to 76% on ten seeds, of which two miss |
| the whole platform, with a tenth of `reference`: before | 12, 58, 7, 2, 63, 6, 11 and 62% |
| after | 60, 58, 57, 51, 63, 51, 66 and 62%; 5 to 20 streams miss |

**Cause of the starved streams.** The tight streams are late first, and got lateness limits before the platform's quota started. That relieved the platform, so the quota ended, and the loose streams lost nothing.
A limit rises only while the spare time is near its best, which it never is on a busy platform: one stayed between 14 and 84 of 637 requests/s.

**Fix.** A lateness limit ends while the platform is busy and its quota sheds reservations.

**Cost.** In those eight runs, 74.6% of all requests are on time instead of 78.1%, and 3.8% of the accepted ones are late instead of 2.0%.

**Failed attempt.** Ending the limits under a standing delay too. With 55% of the CPU, the worst stream had 17 to 25% instead of 35 to 37%, and over twice as many requests were late.

**Open.** The quota sheds evenly, but the late requests are the tight ones.

**Tests.** `TestQuotaOfThePlatformReplacesAnEarlierLatenessLimit`, and the expected failure `admission/short_platform_misses_reservations.py`.

## A suspected regression

On a machine that was short of CPU, a stream of 2 s once had 23 to 25% on time, against 49 to 51% at 6ff22a32. The avoidance of slow hosts was suspected. That did not repeat.
Nine simulated pairs with costly platforms or slow hosts differ by no more than their seeds. These are real processes, with 15% of `reference` and the load generator on two cores of a busy machine, alternately:

| on time, three seeds | 2 s streams | worst stream | all |
| --- | --- | --- | --- |
| 6ff22a32 | 43, 35, 98% | 27, 2, 2% | 38, 28, 57% |
| before the fix above | 36, 51, 63% | 5, 34, 43% | 30, 44, 55% |
| after | 58, 67, 62% | 42, 40, 48% | 53, 56, 56% |

The last two builds also had the [exact setup work](../admission-test.md). One build varies by more than the suspected loss, partly with whether its tight streams are starved.
With two routes in three zones, the 2 s stream had 90 and 91% at 6ff22a32, and 80 and 95% before the fix. On one core both fell below 13%, with most accepted requests late (K10).
