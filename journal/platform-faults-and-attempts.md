# Faults of the platform and a request's attempts

## Problem

The [audit of the shards](audit-of-the-shards.md) saw 3 of 72,345 healthy requests end as `attempts_exhausted` at a stage that never ran them. The protocol simulation
accepted that failure after any outage. Its new rule `attempts_without_runs` requires, for each used attempt, a run of that request alone and a fault of its own. At e93dc19
11 of 2,000 random seeds violate it. Of 200 seeds that cut one host off from all workers, 7 violate it, and 90 more still hold a request after 2 s.

The suspicion was right: a lone request was hedged on three workers, and each lost copy counted. Pauses beyond the timeout and broken links did the same.

## What counts

| option | verdict |
| --- | --- |
| a link timeout never counts | Not built. A reset, or a worker that closes a silent link first, still looks like a crash, and a document that freezes machines would never end |
| count after a delay, unless the same process connects again | Not built. Logged counts only rise, so the verdict would have to wait, and a reset followed by a partition defeats it |
| the worker confirms the start of every lone batch | Not built: with `max_batch: 1` that adds a message to every request |
| it confirms only lone retries, and concurrent copies count once | Chosen. A crashing document that starts alone now costs one more worker. From a full batch it still ends five |

By that rule alone a hanging document would need four timeouts instead of one or two. So a worker reports the timeout before it exits, and that always counts. The shard
now waits 1.5 s beyond the timeout instead of 0.5 s, since the report comes after 1 s. That replaced the separate limit of 2 s for a machine's fault.

What remains cannot be told from poison: `max_attempts` further faults that each strike while the handler runs that request alone.

## A shard that is cut off from its workers

It now pings them after 0.2 s without a result. Seeds of the directed test that held a request for 2 s:

| | seeds |
| --- | --- |
| before | 90 of 200 |
| pings while the shard has items | 19 of 200. Items that workers forward into the cut never arrive, and a host with several stages found each cut in turn |
| pings while any cell has requests | 2 of 100. A cancelled request waits for a batch that may be running, so the test now exempts those |
| with that exemption | 0 of 200 |

The shard sends copies of its running items and keeps the originals. Giving them up would let a starved worker with long batches lose every one.
Copies that meet at a shard now merge their attempt counts, or the copy with fewer would survive for ever.

Two of 500 fresh seeds still failed. In one the copy was lost, and the original hid that from the inventories, which now leave it out. In the other a single
worker had a backlog of over 2 s, so the test now waits until the workers are idle, with the links still open.

## Workers that are never replaced

Three exits that were charged to a stream blocked it for a minute. That also happened with one poison document and a slow restart. The stream now gets one batch
at a time 2 s after the last exit, and each exit beyond its limit doubles the delay. This was [rejected earlier](lasting-partitions.md#options) because it can take a small
pool's last worker. Now the request that has failed alone goes last, and never gets that worker. A stream with several crashing documents still does.

## One detector of silent hosts

A leader has two: a steering peer is silent after 16 to 100 ms, which diverts unacknowledged items, and a host after 150 ms, which resends all that it holds. Each has a
backoff. The simulator ran `reference` on 680 replicas and six dispatchers for 15 s, with twelve pauses of 0.3 s of one stage's dispatcher, on seeds 1 to 3:

| the host's timeout | on time | refused, thousands |
| --- | --- | --- |
| has its own backoff (kept) | 78, 81, 78% | 36, 27, 32 |
| has none | 58, 56, 56% | 203, 245, 253 |
| adds the peer's estimate, with pings to every host | 53, 53, 52% | 270, 266, 273 |

The peer forgets a false alarm within some tens of answers, which suits a cheap reaction. The expensive one must remember it for seconds, so both stay.

The backoff of resends was simplified: a shard now reports a postponed item, and other losses never back off.

## A planned stop failed long batches

A stopping dispatcher waited 15 s for an `at_most_once` batch, but the default timeout is 30 s. A batch of 17 s ended as `effect_unknown` on real processes.
The wait now lasts until the batch's own timeout.
