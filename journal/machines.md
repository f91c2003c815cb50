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
low rates: the restricted stream was late for longer, and admission then refused the others. I did not find which signal carries that.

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

## Next: several stages on one machine

Not built. The types above were shaped for it.

1. **Hello.** `WorkerHello` 71 lists the hosted stages, each with its version. `workerLink.pool` becomes a set, and the link is in `links` of each of those pools. `Directory` gets a
   stage ID, and `host.directory` becomes a map. `stage.HandlerFactory` already takes a stage and a slot; an executor needs its members by stage ID.
2. **A slot joins one stage at one shard.** Add `stage` to `Join`, `Claim` and `Redirect`. Epochs, releases and revocations then work unchanged, and `workerSession` already has its stage.
   Slots follow the work by the present balancing, with the siblings extended from the shards of one stage to those of all hosted stages, weighted by `EstimateNeededWorkers`. A slot that
   joins two queues at once would need revocation races; a move costs one round trip, so prefer moves. `lastScheduled` and the health counts must be kept per stage.
3. **Capacity must be counted once.** `pool.slots` feeds `LinkedWorkers`, `SetLinkedWorkers` and the supply in `listSiblings`. A shared slot would count in every stage. Admission and `desired_replicas`
   need a pool of stages that share slots. This is the largest part, and it touches the planner.
4. **A batch continues.** `Batch` 14 and 15 name its first stage and those that follow, which the dispatcher decides per batch in `findDestination`: never past a checkpoint, a hold, a canary's selection, a split, or a
   `batch_by` in which the items differ. The executor already runs members in turn, and the result has `entered_stages`, `stage_run_us` and effects per member. What is fixed per unit today must become
   per batch: `HasShape`'s count, `isTransactional`, `source.Route[len(...):]` in `prepareForwardings`, and the summed timeout. The watchdog needs a timeout per stage, and `Retry.step` the stage that failed.
5. **Costs.** The first stage's scheduler must predict the whole run, from the profiles in the coordinator's plan, and pass the later stages' samples and arrivals to their shards. Otherwise those stages
   look idle, and their models go cold. The worker hands an item back by ending it at a member as `SUCCEEDED`, and `advance` routes it as any other.
6. Then delete `route.Unit`, `Stage.group` and `members`. Stored checkpoints inside a group must still resume.

What to know about the code:

- A crash loses the batches of every stage on the machine. `scheduler.Machine` is already shared between stages, but `Pool.losses` is not, and an exclusive batch then stops slots of other stages.
- `replica.Session` has no clock and no goroutine. Each slot's goroutine calls `StartBatch`, and `carryOutLocked` wakes those for which `CanStart` holds. Both simulators call it twice per event for the same reason.
- A result is written outside the session's lock, and its slot counts as running until the next `StartBatch`. `HasLeft` relies on that.
- A worker that owns its `at_most_once` attempts can keep them by nonce in the session, which outlives epochs and links. It does not outlive the loss of all handlers, when `worker.Run` starts a new session.
- Downloads before a slot is taken fit between `queueBatch` and `CanStart`. `ObjectClient` is already per machine.
