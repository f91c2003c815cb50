# A worker is a machine

**Problem.** A worker was one process per replica. 800 replicas meant 800 heaps, 800 runtimes that wake for 25 batches a second each with cold caches, and
about 3,000 connections. The workers took 102 µs of CPU per request against a roofline of 10 to 14. A prototype with eight sessions in one process had saved 25%.

## What is per slot and what is per machine

| per slot | why |
| --- | --- |
| the shard, by its own epoch | With one shard per machine, a move waits for the slowest of 16 batches, two machines cannot follow three shards, and a starved shard takes 16 slots for one request. The links exist anyway |
| queue and prefetch | The scheduler binds late to one predicted end. A queue per machine would need a second cost model |
| speed, failure streak, ramp, pauses | A slot can have a service process of its own. A slow machine shows in every slot within a batch |
| readiness | One of eight Python processes restarts. `SlotStatus` tells every host, so that the slot is no capacity and is not claimed |

| per machine | why |
| --- | --- |
| link, directory, clock bound, ping and silence | They describe the process and its network |
| version, and so the canary | It is the program's |
| drain and exit | Only an exit stops a Go handler that hangs |
| a crash, as evidence and as a loss | See below |

A `scheduler.Worker` is still one epoch of one slot, so batching, admission and autoscaling did not change. Epochs are unique in the process, so `Batch`, `Redirect` and
`released_epoch` name a slot without a new field. Only `Join`, `Leave` and `Claim` have its index. One slot is the same code, and sends the same messages as before.

## One message for all slots

Frames that are queued on a link leave in one TLS record and one write, and a dispatcher flushes once per pass. Repeated fields in one protobuf message would save
four bytes a frame and cost a slice per message at one slot, so they were not built. **Little coalesces:** 16 slots finish about 500 batches a second, 2 ms apart, and
packets per request do not fall. More needs items to wait, which belongs to batching by deadline. Yielding before a write was rejected unmeasured, because a handler that computes would then delay a result by a time slice.

The send queue's limit of 256 MiB is one batch of 16 MiB for each of 16 slots, so it now grows with the slots.

## Attempts

| option for a crash | result |
| --- | --- |
| count it for every started retry, as with one slot | A healthy request in another slot uses an attempt. The mutant *a crash counts against every slot* fails at seed 19 |
| never count it | The poison document never ends |
| run every single retry alone on its machine | One ordinary crash leaves hundreds of retries, and a document that hangs would stop three machines for the timeout |
| **run a request exclusively after it was lost alone in a slot** | Chosen. It costs one more crash per poison document. Timeouts make no suspect, and an exclusive batch has no hedge |

The worker enforces exclusion, since its slots may serve different shards. The suspicion is not logged, so six uncounted losses also make a batch exclusive. Otherwise a request that changes its shard after each crash would never end.

A handler that hangs is reported at once, and its shard gives up that slot alone. Later timeouts in that process use no attempt, because the first may hold a lock.
The first version drained at once. If a second slot had hung meanwhile, the other 14 then idled for its timeout, so the drain now waits for the batches that were running.

## What a poison stream costs the others

Simulated `reference` at half its rate on 420 replicas, so 98 at the poisoned stage, for 50 s and one seed. One stream crashes that stage with the stated
probability. The figures are the on-time share of the other streams, whose misses are nearly all refusals, and in brackets that of the poison stream. No other stream had a failure.

| a confirmed stream's limit | 4 slots, 3e-5 | 4 slots, 1e-3 | 16 slots, 3e-5 | 16 slots, 1e-3 |
| --- | --- | --- | --- | --- |
| each batch counts as a machine | 98.1% (66) | 70.5% (21) | 98.0% (14) | 96.5% (2) |
| each exit counts as its slots | 100% (96) | 49.7% (30) | 98.0% (90) | 85.1% (7) |
| **that, and only the share beyond its reservation is divided by the machine's slots** | 100% (93) | 95.3% (4) | 98.3% (80) | 87.3% (5) |

One slot gives 100% (100) and 94.7% (75). With documents that hang, the chosen rule gives 99.9, 100, 96.7 and 70.4%, against 100 and 99.1% with one slot.
**Machines of a sixth of a stage do not isolate streams.** A stream may lose three machines before its losses count as no coincidence. The first rule looked safest, and was worse at
low rates: the restricted stream was late for longer, and admission then refused the others. Its late outcomes lowered the stage's quota. They no longer count: with crashes at 2e-3 on machines of all stages, the others rose from 84.8% to 99.99%, and to between 97.7 and 100% with 16 slots.

## Measurements

`reference` at an eighth of its rate, 128 replicas, six cores, 12 s, seeds 101 to 103, alternating. The load average of the 32 cores fell from 40 to 8, and all costs with it.
The stages have 17 to 29 replicas, so 16 slots means 9 to 15. Bytes and connections are those of a network namespace.

| slots per worker | workers, µs | platform, µs | KB | connections | worst stream on time |
| --- | --- | --- | --- | --- | --- |
| 6f4d295 | 94, 93, 88 | 308, 287, 259 | 12.2 | 480 | 99.93, 100, 100% |
| the commit before | 97, 91, 83 | 328, 260, 240 | 12.2 | 480 | 99.88, 99.98, 100% |
| 1 | 101, 89, 88 | 326, 267, 250 | 12.2 | 480 | 99.78, 99.42, 100% |
| 4 | 79, 76, 68 | 332, 290, 250 | 12.1 | 176 | 99.82, 98.73, 99.95% |
| 8 | 67, 63, 63 | 299, 249, 265 | 12.0 | 120 | 100, 100, 99.88% |
| 16 | 59, 63, 57 | 255, 281, 249 | 12.3 | 97 | 99.64, 98.73, 99.66% |

The workers save 35%, and **miss the goal of 35 µs**. My guess that the platform would gain from fewer sockets was wrong at this size, and packets stayed at 5.0 to 5.8 per request.
At 16 slots the profile is flat: the simulated handler 17%, receiving and decoding 20%, writing 16%, the Go scheduler 14%, decoding the accepts 8% and the watchdog's two timers 5%. Allocation is 14% across those.
The rest needs thin messages, pooled frames and fewer batches.

## What the dispatch simulation found

- An exit that counted as all its slots doubled the delay of its stream's next trial once per slot. That delay counts machines again.
- A standby with one `at_most_once` request claimed a slot, found it spare while its intent was committing, redirected it, and claimed the next, for ever. A slot is redirected only once in 100 ms,
  which had hidden this in pools of four. Ten single workers would do the same. A slot that awaits an intent now stays.
- Open, once in 8,000 seeds: both shards of a stage were cut off from its workers, the stage moved after 1.5 s, and the old shard's queue was left to an inventory. That took longer than the 2 s of the rule `no_progress`. No slot had a link to that shard.

## Several stages on one machine

**Problem.** A fixed split between stages wastes the idle slots of each, and every hop costs CPU and slack. Fused groups saved the hops, but the operator had to choose them, and a group had one
cost model, timeout, version and attempt count. [Scheduling](../docs/scheduling.md#spans) and [dispatch](../docs/dispatch.md#between-stages) describe the result.

| decision | alternative, and why not |
| --- | --- |
| A slot joins one stage at one shard, and moves | A slot in two queues needs revocation races. A move costs one round trip, which the prefetch hides, and reuses the epochs |
| The planner chooses each stage's span, and a batch can only end sooner | A free choice per batch needs a budget table for each length, and requests of unlike lengths share no batch anyway |
| A later stage's costs stay in its own `scheduler.Stage`, on the same host | Samples would need a new message to other shards. So such a stage follows its predecessor's placement |
| The planner divides the shared slots into fractional capacities | One pooled resource in admission is exact, but changes every formula there. Prices, quotas and autoscaling needed no change this way |
| A crash in a span uses no attempt, and the third attempt runs stage by stage | The shard does not know which stage crashed. Telling it would cost a message per stage |
| Shards move slots without a coordinator | The plan's 25 ms and two trips are too slow for a deadline of 150 ms |

### Measurements

Simulated `reference` at 640 slots with `--delays shared`, 10 s, machines of 16 slots, two cells. The figures are the worst stream's on-time share, in percent. Only the first row has the lower price below.

| layout | seed 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **machines, four dispatchers, at d28a09fa** | 99.5 | 93.7 | 99.7 | 97.2 | 98.1 | 99.5 |
| the same, earlier | 99.3 | 94.1 | 99.5 | 95.5 | 97.6 | 99.4 |
| the same at 760 slots | over 99.8 | 95.6 | over 99.8 | 98.7 | over 99.8 | over 99.8 |
| machines, no dispatchers | 98.4 | 87.0 | 99.5 | 84.3 | | |
| fused groups, no dispatchers | 97.6 | 76.8 | 99.5 | 90.9 | | |

**640 holds on half of the seeds.** Seeds 2 and 4 have slow periods of the platform, which slots do not cure. On real processes of one idle 32-core machine, f5f609b6 gave 99.29, 98.93, 99.40 and 99.41%,
with 97 to 104 µs per request for the platform and 37 to 40 µs for the workers. The goals of 80 and 35 µs are missed.

Small workloads near their minimum, as the mean on-time share of all requests over two to four seeds, with machines of four slots:

| | `demo`, 20 | `random-16`, 100 | `random-30`, 67 | `random-65`, 19 | `varied-3`, 76 | `varied-4`, 21 |
| --- | --- | --- | --- | --- | --- | --- |
| workers of one stage | 66.5 | 76.9 | 94.6 | 83.2 | 96.5 | 92.5 |
| a slot is redirected during its batch | 97.9 | 90.4 | 98.5 | 97.8 | 95.8 | 99.7 |
| **only when its batch is about to end** | 98.6 | 96.4 | 98.1 | 99.1 | 95.2 | 98.4 |

### Attempts

| attempt | result |
| --- | --- |
| spare slots divided by the reservations alone | `varied-6` needed 145 slots against 111 for workers of one stage, because admission refused bursts that were heavy at one stage. **Following the admitted backlog** holds it at 115 |
| spans only where all routes agree | `routes` at 560, seeds 1, 2, 3 and 5: 99.06, 89.1, 99.28, 97.6. **Along the main route:** 99.48, 91.0, 99.60, 99.16 |
| routes as a `batch_by` key | 98.2 on seed 1, and setups took 137 slots instead of 114. Its rule for other keys split the batches further |
| the worker hands items back after an overrun | Seeds 1, 3, 5 and 6: 99.37, 99.61, 97.51, 98.98 against 99.28, 99.54, 97.63, 99.44. Without any stall they are 99.80, 99.76, 96.72, 99.30, so there is little to gain. Deleted |
| **0.35 times the price on shared slots** | 6 s on seeds 1 and 3: `reference` 97.3, 99.4 to 98.4, 99.6; `wide` at 680 98.2, 99.8 to 99.3, 99.95; `routes` 96.2, 99.4 to 97.0, 99.65. No small workload lost. Setups, and so batches, rise by 7% |
| a pooling allowance from 0.1 to 1.2, more prefetch, a longer horizon of the need | no effect |

### What the simulations found

- The planner panicked when a route ended inside a span.
- A stage whose slots all belonged to a canary with a selection starved its other requests. A stage now gets only the canary's share of such slots.
- A stream that crashed machines got the others refused, as described [above](#what-a-poison-stream-costs-the-others).

### Next

- Pool shared slots exactly in admission. `varied-3` and `varied-6` gain nothing from machines yet.
- Let a span continue under a canary whose selection is the same at every stage.
- Report the member that a running batch has reached, if progress needs it. That costs a message per stage.

What to know about the code:

- `scheduler.Machine` is shared between stages, and an exclusive batch stops the slots of all of them.
- `replica.Session` has no clock and no goroutine. Each slot's goroutine calls `StartBatch`, and `carryOutLocked` wakes those for which `CanStart` holds. Both simulators call it twice per event for the same reason.
- A result is written outside the session's lock, and its slot counts as running until the next `StartBatch`. `HasLeft` relies on that.
- A worker that owns its `at_most_once` attempts can keep them by nonce in the session, which outlives epochs and links. It does not outlive the loss of all handlers, when `worker.Run` starts a new session.

## A fault in one slot

| event in one slot | the other slots |
| --- | --- |
| its service is not ready, asks for a delay, or crashes | carry on. The worker is ready while any slot is |
| an HTTP or Python handler times out | carry on |
| a Go handler times out | finish the batches that were running then, and return the rest. The worker then exits. A handler that hangs after another uses up no attempt |
| the worker's process or a shared service crashes | lose their batches, but no attempt. At an `at_most_once` stage, each slot's running batch ends as `effect_unknown` |

To find the document that crashes a worker, the dispatcher runs a suspect while that worker's other slots wait. Only such a crash uses up an attempt.
