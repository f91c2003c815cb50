# An audit of workers with several stages

An independent test of workers that host several stages, and of thin messages. It used real processes on a saturated machine, so it judged safety and liveness only.
Its handlers recorded every call, and its clients every answer. [integration/machines](../integration/machines) keeps the quick part.

## What was promised, and what held

| promise | check | result |
| --- | --- | --- |
| One outcome; no `at_most_once` call twice; one input and key at an `idempotent` stage; effects and result from one execution | Workers for all stages, two and one. Kills, pauses, partitions and drains of workers, dispatchers and log nodes, with skips, cancels and `fail_late`. Six runs of 60 s had 63,000 accepted requests | held |
| Each stage keeps its `max_batch`, `batch_by` and `timeout` | every call of those runs | held |
| A poison document fails alone, at its own stage | crashes, hangs and exceptions at the third stage, in Go, Python and HTTP, after stages with `max_attempts: 1` | held |
| A hold, a canary and an expiry stop a batch before a later stage | each by itself | held |
| A request keeps its route | stages inserted, removed, added again and reordered under load | held |
| Parts, retries of failures, uploads and large outputs | with continuing batches; parts under worker kills | held |
| A slot serves other stages during a delay or beside a backlog | one slot and four | held. With one slot, a request with two checkpoints took 0.3 s beside the backlog |
| Removing `ignores_payload` loses nothing | eight changes under load, with kills and pauses | held; the slowest request took 1 s |
| Waiting items keep no finished payloads in memory | 288 requests at a held stage, among 860 MB that finished | held; the dispatchers stayed below 80 MB |
| Fused groups of 6f4d295 open | after a kill, after a stop, and from a backup, with unfinished requests | held |

## Faults found

- **A new worker could miss its shard for 2 s.** It dialled its seeds a second apart, also after a directory had named one as the active shard. That affected every cluster whose log nodes dispatch.
- **`vireo up` left a missing node** after any start with a changed chain, and so after every upgrade of a file with groups. It killed its temporary gateway.
- **Two upgrade steps came too late.** A `skip_to` of a group fails requests, and a group's canary runs unselected requests at its later stages, from the first second of the new build.

## Observed, and left

- Where a stage's only worker had two slots, a document that crashed it did so nine times with `max_attempts: 3`, against four with one slot. That is the fallback of six uncounted losses. It was the same with a worker of one stage.
- Two stages that each kept two of four shared slots busy asked for four replicas each. Headroom and rounding are per stage.
- `TestHostWithoutWorkers` reports `no_progress` at seeds 214 and 222, which CI does not run. In both, the only worker of an `at_most_once` stage with `max_batch: 1` has a backlog of seconds.
  Its longest pause was under 0.1 s at seed 222, and 0.46 s for the failover at seed 214. The stage progresses at its capacity, so the test's limit of 2 s measures the queue there. The test now waits on, for at most 2 s, while such a stage starts a request every 0.1 s.

## Wrong guesses

- A queue time of 0 does not show that a batch continued, since an idle shard dispatches at once. Neither do equal budgets, for a stage that costs nothing. The tests read a blocked request's progress, which names the batch's first stage.
- A key can reach a stage without an external effect under two request IDs, when its first accept did not commit.
