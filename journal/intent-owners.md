# The worker owns an `at_most_once` batch

**Problem.** Only a dispatcher knew whether it had sent a batch, and only it held the result. Its crash (K7), or its exit during an outage of the log (RD1), ended
requests as `effect_unknown` that had succeeded or never run. A dispatcher that was cut off held them for the stage's `timeout`, 31.7 s in an audit.

| option | result |
| --- | --- |
| workers report to leaders, as they do for urgent outputs | Rejected unbuilt. Those links are optional, a worker cannot resolve a skip or a split, and silence proves nothing about an unstarted batch |
| ask all workers of the stage | Rejected unbuilt. No set of answers is known to be complete |
| derive the nonce from the worker's incarnation | Rejected unbuilt. It needs no new field, but a hash collision would repeat an effect |
| **log the worker's incarnation and epoch in the intent, and ask through the hosts** | Chosen. A host applies a recovered result with the code that applies any other |

**"Never started" with bounded memory.** The nonces of one epoch start in ascending order, so the last one per epoch is enough. A worker keeps 1,024 epochs and the highest that it has
evicted. Whatever it has forgotten is unknown, never unstarted. Epochs therefore continue across a worker's sessions; they used to restart at 1 under the same incarnation.

**Releasing results.** A byte limit alone would have kept 64 MiB in every worker for good. A later batch now lists the nonces whose reports have committed.

**A trap.** A host that was only paused still reports its failure, such as `attempts_exhausted` for a declined item, after the intent was revoked and another has run. Such a failure now carries its nonce.

| test | before | after |
| --- | --- | --- |
| `TestAtMostOnceStageIsNotRepeatedAfterAFailover`, with the dispatcher or the whole cell killed | `effect_unknown` | succeeds, with one run |
| RD1's script: the log is down until the stopping dispatcher has exited | `effect_unknown` | succeeds |
| `demo` with `redact` as `at_most_once`, its dispatcher killed three times and then cut off for 18 s; seeds 5, 6, 7 | 157, 143, 235 `effect_unknown` | 0, 0, 0 |
| on time in those runs, on a machine with a load average above 100 | 51, 59, 52% | 41, 58, 58% |
| 1,500 seeds of `TestRandomFaults` | | 132 answers with a result, 179 unstarted, 18 running, 10 unknown; 6 intents lost |

**Not done.** A dispatcher whose link to a live worker breaks still fails the batch at once. Leaving that to the leader would delay every real crash of a worker by 2 s.
The longer wait for a silent host stays too. It now applies only if the worker is unreachable as well, and covers a paused machine that has both.
