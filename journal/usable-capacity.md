# Which workers can serve

The scheduler, the sharing of slots and the census each took a worker that exists for one that can serve. Under load, a later request hid that. At light load the first stuck request made admission refuse
all others, and the stage stopped. `internal/core/scheduler/eligibility.go` now has the one definition: a worker can serve by some time if it is usable, of the pool's speed, and expected to be free by then.

- A preference compares times. A slow worker yields only to one that can serve by the time that it would lose, so no preference excludes the last worker.
- A shard in which nothing can serve claims an idle slot. Only the worker knows which of its slots are idle, so a claim lists candidates. Raising the stage's pressure instead would also take busy slots,
  and its source cannot know which machines fail at the target.

`TestQueuedRequestStartsOnAnIdleSlot` submits one request at a time to random pools and machines with slow, distant, failing, deferring, frozen, draining and paused workers. Beyond the reported bugs it found:

| find | fix |
| --- | --- |
| After two hedges, a light load earned no credit for a third, and requests waited for the `timeout` at a frozen service | a batch that is long overdue is hedged without credit if a worker is unused |
| Overdue batches whose requests had succeeded elsewhere kept hedges off the last worker | they do not count |
| Retryable errors and deferrals went to the next slot of the same machine, until the attempts were used or the stream was paused | such a retry is isolated, and avoids the machines with a failing slot |
| A shard gave a slot to another stage and claimed it back in the same instant, so that stage never got it (found by `TestHealthyRequestsAreNotDelayedByDeferredOnes`) | a slot that is redirected to another stage is not claimed for 0.1 s |

The check has no `at_most_once` stage, canary or partition, and at most one frozen or paused worker.

## Partitions

The census lists a worker under the stages that it can run now, and names those at which it is a canary. A partition whose workers all fail gets guests, not further workers:
its own documents may be the cause, and it would then take all but one worker of every other partition.
