# Pauses that apply to one stream

A worker got no batch while its service asked for a delay, or after seven failed batches. If one stream's documents were the cause, as for a tenant over its quota, they
stopped every worker of a small pool (A13), or of an `at_most_once` stage for up to 16 s (HF5).

| option | result |
| --- | --- |
| Count a stream's pauses against its share of the pool (the previous code) | one pause is no evidence, so a pool of two still stopped |
| Let a more urgent request of another stream end one suspension (the previous code) | did nothing for a stream with a later deadline |
| An item's delay holds its stream on all workers, and only a call's 429 pauses a worker | not built. One replica of 200 that reloads its model would stop a stream, and a service that takes one document per call would need a setting |
| **A pause is for all streams until one stream has caused several, and then for that stream only** | chosen. It needs no setting, and serves both bugs |

The threshold is two workers for delays, and most of the pool for suspensions. With two, a pair of broken workers among 200 would restrict a healthy stream.
A stream that is restricted shares no batch, so a worker can skip it as a whole. Such a worker counts as capacity only after a success, or admission would accept
requests during a rate limit of the only stream.

The replica used to hold a deferred result for half of its budget, or up to 15 s for a late item. That blocked the worker for every stream, and is gone: the dispatcher's pause does the same job.

| case | before | after |
| --- | --- | --- |
| One document is deferred for 20 s, with two or three workers: another stream's requests that were refused or late, of 500 | over 25 | 0 and 0 |
| A backlog fails with retryable errors at six `at_most_once` workers: another stream's requests on time, of 240 | under 216 | 240, and 105 of the backlog failed |

Each figure after the change is from one run. Those before are the thresholds at which the bugs' scripts failed.

**What failed.** The first version kept a replica's backoff when it joined another shard. That shard did not know of the pause, saw another stream's batch come back with the
delay, and paused that stream. A test on real processes waited the full minute for it. A backoff now ends with its epoch, at the cost of one further call.

## The resulting rules

- After a deferral, the replica starts nothing for the stated time, up to a minute. Without one, it waits from 0.1 to 3.2 s, doubling with each attempt, plus up to 50% of jitter.
- The dispatcher gives the deferred items to another replica, and the paused one no batch.
- Once one stream's items have paused two replicas, or the only one, those pauses apply to that stream alone, and count against its share of the pool.
  A replica is paused for all streams if it defers several in one batch, or in two batches in a row.
- Each replica learns of the delay from a call of its own, so a service that N replicas share gets up to 2N calls, times `concurrency`, in each delay. A replica that changes its dispatcher can make one more for another stream.
