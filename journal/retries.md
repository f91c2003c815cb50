# Listing and retrying failures

## Problem

A permanent error at `classify` failed 500 documents after a transactional `scan`. Nothing could list them, their payloads were gone, and new keys
left 1,000 effects. [The guide](../docs/recovering.md) describes what was built. The figures below are single runs on three cores of a machine with a load average near 30.

## Where a retry resumes

A failure commits the effects of the earlier stages, but their output travelled with the item and was dropped.

| option | verdict |
| --- | --- |
| Start at the last checkpoint, and suppress the repeated effects | The result would come from another execution than the effects |
| Withhold the effects of a failure until a retry succeeds | Breaks the promise that they commit with a failure, and loses them if nobody retries |
| Checkpoint after every transactional stage | Costs every successful request a commit |
| **The failure reports the input of the stage that failed** | Costs only failures in streams with `keep_failed` |

The ledger decides whether a failure is resumable, by one rule: no effect of its completion belongs to a stage at or after the resume point. A path that
forgets to report the input therefore gives `effect_committed`, never a second effect. Inside a group the worker returns the failed member's input, and the retry's accept names the members to skip.

The accept and the checkpoint of a retry are one record. As two, an entry boundary and a failover between them would have run the retry from its first stage.

A gateway repeats a call to a leader through a failover. The first version took every existing retry for that of its own lost attempt, and the audit found two calls that reported one retry as started. So `Generation.retry_call_id` stores the random ID of the call, and only that call gets the retry's ID.

Any started `at_most_once` stage needs the flag, not only `effect_unknown`: an invalid `skip_to` or an oversize output is a `stage_error` after the handler has had its effect.

## Generations

A retry is a new request ID under the same key, so stale copies of the first cannot report on it, and webhooks deduplicate as before. Only the idempotency key keeps the first ID.

One record per generation under a derived digest would have let generation 1 expire first, and free the key while generation 2 ran. Instead the newest generation carries the earlier outcomes, which are
small because they are failures, and the record store returns the record with the latest expiry. A retry's record must outlast the failure that it hides: with `retention: 1h` and `keep_failed: 7d`, the failure would otherwise reappear after an hour and be retried again.

Compare-and-set on the failed ID was not enough for "a repeated command retries nothing twice". If the stage is still broken, the second command finds new failures. So a retry selects one generation, 1 by default.

## Storage

Failures are Pebble keys in the order of their expiry, a summary and a content for each. They need no memory and no field in `STATE`. A feed would have tied the erasure of later failures to that of earlier ones after `keep_failed` is lowered.

Nothing is deleted at a retry, because a backup's Pebble files can be ahead of its `STATE`. My first rule, that a failure counts while the key's record has its request ID, was wrong for the same reason:
a restored request that Pebble already had as failed could succeed, and still be listed. The record now names the failure by its expiry too.

The default is off. On would keep documents that the docs promise to erase within seconds, and would let one stream's bad deploy fill disks that were sized for results.

## Admission was not enough

Retries pass the gateway's gate as surplus. I expected that to protect the neighbours, and it did not: 2,000 retries with 8 s of work and a 3 s deadline were admitted within 0.2 s.
The likely cause is the cost model, which had just seen the same stage fail 2,000 items in no time.

| 2,000 retries, one worker at 4 ms an item | accepted within | late retries | reserved neighbour, 700 requests with 500 ms | the stream's own new requests, 280 |
| --- | --- | --- | --- | --- |
| admission alone | 0.2 s | 1,450 | 14 late, 64 refused | 6 late, 71 refused |
| with a window (two runs) | 10.7 s | 0 | all on time | 7 and 18 refused |

The window allows 16 unfinished retries plus the successes of about the last half deadline. It needs no model, and doubles with each round trip while the stage keeps up.

## Holds

A hold is a field of the chain, and the scheduler starts no batch. Parking requests at the leader would have needed a checkpoint before the stage and a recall of queued items, and would have hidden the backlog from admission.
In a hold of 10 s, streams with deadlines of 0.5 s and 3 s were refused after 1 s and 3.5 s, one with 10 min was not, and all were served again within 0.3 s of the release.

## Checks

Two runs of 4,500 failures at an idempotent stage, inside a group and at the last stage were retried by three concurrent callers, while leaders, gateways and workers were killed or paused 74 and 62 times.
Each left one retry and three effects for every key. The callers heard of only 3,846 and 4,157 retries, because a page is lost with its gateway or leader. So the command's count is a lower bound under faults.

Removing each of eight safeguards, such as the retry's checkpoint or the reopening of moved keys, made a test fail. A full disk has only a unit test.

## Times with 100,000 failures

`BenchmarkListAndRetry`: two cells, four stages, and all processes on the same three cores. Every run ended with 100,000 effects.

| command | before the window | with it |
| --- | --- | --- |
| `requests list` | 3.7 s | 3.5 s |
| `requests list --key` | 0.15 s | 0.15 s |
| `requests retry --dry-run` | 2.5 s | 2.8 s |
| `requests retry` | 9.0 s | 10.5 s |

## An independent check

`TestPromisesHoldThroughRetries` is the audit with half of its documents failing, two concurrent operators, holds, cancels and `fail_late`. It applies the rules for executions and effects
to all generations of a key together. Three seeds at 250 sessions/s on two cells, with 16 leader faults each, had no violation.

Other tests found [RG1](bugs/RG1-kept-failures-fill-the-disk.md), [RG2](bugs/RG2-wrong-worker-version.md) and [RG3](bugs/RG3-foreign-page-token.md).

They also confirmed that fast failures teach the cost model a zero cost ([RG4](bugs/RG4-fast-failures-lower-the-cost.md)). One worker took 10 ms an item, the deadline was 1 s, and 600 requests arrived in 0.3 s (single runs on three busy cores):

| the 15 s before, at 60 requests/s | refused | late | on time |
| --- | --- | --- | --- |
| every item succeeded | 268 | 243 | 89 |
| every item failed at once | 0 | 510 | 90 |

## The goal, and every interface

An independent run on two cells. The route was a `transactional` stage in Go, an `at_most_once` stage, the failing stage and another `at_most_once` stage, those three in Python.
One `vireo requests retry` retried 500 failures, and a second retried none. Every first outcome stayed `failed` and every second succeeded. The feed and each of the two outside logs had exactly 500 effects.

Listing, retrying, holding, releasing, progress, options with their conflict, and a split request then worked through plain HTTP, the Go SDK over gRPC, Python, the packed TypeScript client and the command line.
Go and Python stages each split, read options and joined. No batch of 145 mixed two values of `batch_by`. The dashboard found a held request, and the feed was read over HTTP.
