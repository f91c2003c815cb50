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

## An independent check

Reading found no interleaving that repeats an effect. It found one that breaks "the loss of a dispatcher alone fails no request": a host that is paused or cut off for longer than
a link's timeout returns without its link to the worker, and fails the running batch, although the leader is getting "running" from that worker. The simulation cannot show this, because its stages
time out after 1 s, and its checker accepts a host's outage as the cause of a host's failure.

| option | result |
| --- | --- |
| the host drops the item if it has no leader | Rejected unbuilt. After a pause it may read the leader's link first |
| the leader ignores the failure | Rejected unbuilt. A real crash would lose its message and the worker's version |
| **the leader keeps the failure, and uses it if the worker stops answering** | Chosen. Only intents that were answered as running wait the further 2 s |

`TestDispatcherFaultsLeaveNoEffectInDoubt` with 12 faults: 3 needless `effect_unknown` among 5,828 requests before, and none among 11,054 in two runs after. Its first version passed without the fix, since no handler ran for over 4.3 s.

Six of eight hand-made mutants passed every earlier test of intents: a returned batch that revokes nothing, results released before their commit or never, a failure under a revoked intent, "unknown" taken as "not started", and an
unstarted item of a finished batch taken as a result. `intent_recovery_test.go` catches them.

Two requests without an answer in [an overloaded run](control-traffic.md) were not reproduced. With 8 cells and 18 dispatchers on 6 busy cores (seed 8121), all 1,487,263 requests ended, the last about 40 s after the last
was sent. Latencies reached 80 s there, so slowness alone could explain it.
