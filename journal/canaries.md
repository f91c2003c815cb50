# Canaries

One worker of a bad version among four failed 25 of 100 requests for good. A permanent error looks like a bad document, so the scheduler has
no reason to avoid that worker. I reproduced it with 498, 397 and 506 failures in 2,000 requests.

## Where to divide the traffic

| option | verdict |
| --- | --- |
| one queue, and a credit that lets the version take a share of the batches | not built. It cannot select streams, a share of batches is no share of requests, and a retry can return to the version |
| one queue, and a filter while a batch is filled | not built. It adds a test per request to the hottest loop, and at 5% the window holds too few requests for a batch |
| a shard for the version, chosen by the senders | not built. Workers would split each forwarded batch, and falling back costs a hop |
| a second pool in each shard, chosen at `Enqueue` by a hash of the request's ID | chosen. Pools existed for the baselines, and no item or record changes |

The hash multiplies the sequence number by the golden ratio, so 5% of 2,000 requests were 99 to 101 in every run. A random draw would vary by 10.

**The selection is only an upper bound.** An exact share would let a slow canary build a backlog, which admission sees as the whole stage's. Diverting a request
after an eighth of its time covers a canary that is slow, hung or too small with one rule. I did not try other fractions. The other direction has no fallback: if the
stable workers restart, a bad canary would otherwise fail all traffic for good.

Admission would count four workers where a share of 5% leaves 3.16. So the summary leaves out the workers that the selection cannot occupy.

## What the tests found

- A canary that hung in its first batch was not hedged in time, because a version without a profile is hedged after half of the stage's timeout. It is now held to the stage's profile.
- 4 of 2,000 seeds of the protocol simulation made no progress in a lasting partition. A host counted as linked to the workers even if it reached only the canary, and kept the other
  requests. Hosts are now judged by their stable workers. Those seeds pass, and so do 2,000 new ones.
- With two active shards and one worker of the canary, it ran 29 of 100 selected requests, and the other shard diverted 71. With two, each shard got one, and they ran all.
  Moving one worker back and forth would make the requests wait up to 100 ms, so that remains a documented limit.
- After `share: 0` was applied under load, the last failure was a request sent 60 and 90 ms after the command's start.

## Cost without a canary

The simulator's report for the reference at 640 replicas is identical before and after. `BenchmarkStageVisit/1500_workers` executes 21.21 billion instructions against 21.06 under
Cachegrind, or 0.7% more in the scheduler alone. Its times on a busy machine were too noisy to compare: 546, 785 and 668 ns against 553, 560 and 562, and
during collections 699, 605 and 649 against 535, 682 and 746.

## Not built

A successful outcome does not name the versions that produced it. That would add a field per stage to every item and stored outcome.

## Measured with faulty canaries

Three stable workers and one faulty worker under `vireo up`, with 2,000 requests of four equal streams in 10 s and a deadline of 1 s. Two runs on a shared AMD EPYC machine:

| fault | `canary` | failed or wrong | late or refused |
| --- | --- | --- | --- |
| permanent errors | none | 397 and 506 | 0 |
| permanent errors | `share: 0.05` | 100 and 100 | 0 |
| wrong outputs | `share: 0.05` | 101 and 99 | 0 |
| permanent errors | one stream | all of that stream, and none of the others | 0 |
| retryable errors, a hang, 40 times the run time, or a kill | one stream | 0 | 0 |
