# Background streams

## Problem

Unfinished requests lived in the memory of every log node and in the state file, so of a million small ones 594,000 were refused. A bulk import
also competed with interactive traffic as surplus. [The manual](../docs/background.md) describes the result.

## Storage

| question | choice | rejected, by reasoning |
| --- | --- | --- |
| where requests wait | Pebble, under stream and due time, with a second key by digest | the record store: its records need an expiry, and a request without a promised time has none. A queue by offset: a later import can be due first, and a cancel leaves a hole |
| how one starts | a log record that repeats its accept. From there it is an unfinished request, so parts, intents, inventories and failovers needed no change | naming only its key: applying an entry would read the disk |
| Pebble is ahead of the state file, for ever in a restored copy | each entry also stores the batch that undoes it, and opening applies those | validating each read against the state, as for kept failures: a removal cannot be validated that way |
| the class in a record | a value of `admission_kind`, which parts, retries and items already carry | a field of its own |
| calls that wait for a request on disk | its entry in the leader's index stays, without the payload | keeping such requests in memory: HTTP waits by default |
| restore | one logged term. A waiting request of that term with an effect fails when it would start | a completion for each in the restored log, which would load millions into memory |

The price is that a payload is written four times: twice to the log, to its queue, and to an undo record.

**What failed.**

- Cancelling 58 MiB of waiting requests filled a disk of 128 MiB and stopped the cell, because a start copies before it frees. Starts now claim their space, and compaction follows at once when the disk needs it.
- Wrong guess: that Pebble's Bloom filters would do for new keys. At 8 million keys their blocks of 2 MB no longer stayed in the cache. Accepts fell from 56,000/s to 17/s, and the lookups blocked the gateway's link.
  Without filters a lookup took about 80 µs, and accepts fell to 6,000/s at 5 million. A filter of our own takes at most 3 bytes per key.
- Without cgo, Pebble's cache and memtables are Go heap, and got twice their size as room for garbage: 900 MB resident at 3 million requests. They now get none while a queue exists, and neither does the Raft log's tail.
  Leaving out the tail took ten million requests from 724 MB added to 543 MB, one run each.

## Scheduling

The leader keeps a window per stream: one request per slot, plus twice those in progress by Little's law. It needs no message from the stages.
At a stage, background requests have a queue of their own, and are in no demand or backlog.

A quarter of the reference on 200 slots in machines, one seed of 12 s. Alone it leaves 25 slots idle, has 99.98% of its 150 ms requests on time, and holds on 155 slots.

| longest batch, in fixed costs | priced at a utilization of at least | backlog, results/s | 150 ms requests on time |
| --- | --- | --- | --- |
| 5 | | 2,275 | 99.99% |
| 12 | | 2,601 | 99.99% |
| 12 | 0.9 | 3,224 | 99.96% |
| 12 | 0.97 | 3,570 | 99.93% |
| 12 | 1.05 | 3,771 | 99.91% |

Letting a background batch go before a partial one gained 5% without a least price, and nothing with one. At full size, 20 fixed costs instead of 12 gained 11%.

**Wrong guess:** that one least price would suit every fleet. With `--delays shared` at full size, 0.98 cost the tightest streams 1.5 points. So an *allowance* from 0 to 1 scales the price, the batch length and the
workers that stay ready, and follows the misses of the tightest class. The same quarter with `--delays shared`, seeds 1 and 5; alone it has 99.85% and 99.65% to 99.76%:

| allowance | results/s | 150 ms requests on time |
| --- | --- | --- |
| rises faster the higher the usual miss rate is | 3,075, 2,665 | 99.08%, 99.38% |
| rises at a fixed speed | 1,837, 1,804 | 99.38%, 99.29% |
| also remembers an episode of misses for up to 60 s; 1.5 √workers stay ready | 270, 286 | 99.82%, 99.79% |
| **for up to 30 s, only while it explains them; √workers stay ready** | 1,118, 661 | 99.82%, 99.65% |

On slow hosts the idle slots are the tight streams' reserve, so a backlog gets only about half of them.

A backlog counts toward `desired_replicas` by the [rule for due work](autoscaling.md), from at most about 512 groups per stream that the ledger keeps. It predicts no arrivals.
4,000 requests with 0.8 h of work and a deadline of 6 min raised a fleet from 0.53 to 1.65 replica-hours, with none late. With `never` it took 0.61.

## Results

The figures are [below](#the-measured-runs). The goals for failover and restore are met. Three are missed:

- Ten million requests add 543 MB at rest and 668 MB while filling, against 500 MB. The live heap stays near 300 MB, mostly Pebble's buffers and the log's tail.
- In the simulator, two of three seeds use just under 90% of the idle slots, and one costs a stream 0.22 points instead of 0.2.
- A real cluster on a busy machine uses 63% to 92% of its idle slots.

Not measured: the cost to a request of another class, which passes a few more branches.

## What an independent test found

Each fix has a test that failed before it.

| symptom | cause | fix |
| --- | --- | --- |
| after a restart of the cell, a stall of 2 s or a restore, every waiting request was `completed_late` | the log clock bounds an outage only from below | the accept has its due time on the machine's monotonic clock and on a synchronized wall clock, about 30 bytes. An unsynchronized wall clock proves nothing, so it is not used |
| a restore discarded the payloads of the requests that it failed | they were not kept, because a retry could repeat an effect | they are kept, and a retry needs `repeat_at_most_once`. `effect_unknown` stays: a backup cannot show what the original did later |
| 20 documents that a handler always declined stopped a backlog, and would have for their 7 days | they filled the window | a postponed request no longer counts in it |
| 40 retries started in 0.23 s at a `max_rate` of 20 | only starts from disk were paced | retries have a bucket of their own, and the backlog pays for them |
| outputs behind a held stage could take 8/9 of the byte budget, and then stop all unreserved requests | one limit for all classes | a background queue stops at a third, and its dropped outputs limit no grant |
| alerts paged for late results under `autoscale: never`, and for the refusals that pace an import | no metric named the class | `vireo_backlog_best_effort` |
| `vireo import --finish-by` showed 18 of 60,000 outcomes after 21,901 had committed | with equal due times, transit delays ordered the queue, and the 2,048 documents that it read ran last | due times rise over the last 1% of the time. It then showed 12,040 of 12,257 |

`go test ./integration/audit -background-rate 35` runs the audits with background streams, at a `max_rate` that keeps requests on disk. Six of them found no violation with seed 7.
An import of 300,000 documents to two cells ran each once at an `at_most_once` stage, through a pause of all log nodes, a wiped member, and kills of a cell, a gateway, the command and all log nodes.

## The resulting rules

Each cell keeps a queue per stream in its store, ordered by due time. The leader starts requests from its head by a log record, and keeps about
twice as many in progress as its workers run, at most 32,768. From then on they are ordinary unfinished requests.

At a stage, a background batch takes a worker only if no other batch is ready. Admission does not count it. Since batches are not preempted, some workers stay on short batches,
and a document that alone takes a third of the tightest deadline leaves the workers that the other streams need, and at least one of two or more.
The other streams' batches grow to make room, until the tightest class misses 0.1 points more deadlines than without the backlog. Fewer requests start while the dispatchers are saturated.

## The measured runs

Ten million requests of 256 bytes in one cell of three processes, with their data in tmpfs, on a busy shared machine. One run of
`CGO_ENABLED=0 go test ./integration/background -run xxx -bench Large -benchtime 1x`:

| | result |
| --- | --- |
| memory added to a log node | 543 MB after filling, at most 668 MB while filling, 452 MB while draining, 275 MB after a restore |
| from killing the leader to the next result, worst of three | 89 ms with the backlog, 254 ms while it drains, 161 ms without it |
| accepts | about 50,000/s |
| backup, restore | 35 s, 42 s |

A backlog beside the reference workload, 30 s for each of three seeds:

| | idle capacity that it uses | loss of the worst stream, in points on time |
| --- | --- | --- |
| `vireo sim`, full size, 800 slots in machines | 93%, 89.6%, 89.5% | 0.02, 0.05, 0.22 |
| `vireo sim`, full size, a pool for each stage, one seed | 65% | 0.14 |
| `vireo sim --delays shared`, a quarter of the size | about half | up to 0.22 |
| `vireo bench`, 15% of the size, 140 slots | 77%, 63%, 92% | none, 0.08, 0.09 |

## A second, independent measurement

The machine had a load average of 150 to 240 on 32 cores. A heap profile of the leader at 9 million requests had 211 MB in Pebble, 71 MB in the log's tail and about 60 MB in the rest; a follower had 99 MB in Pebble.
The cache had room for four memtables, of which only a slow flush needs more than two, and the leader's lookups filled that room with blocks. 32337407 gave it room for two. One run each, of ten million requests:

| | before | after |
| --- | --- | --- |
| MB added after filling | 503 | **461** |
| at most while filling | 658 | 617 |
| while draining, at 3,100 and 12,900 results/s | 445 | 479 |
| accepts/s | 34,100 | 33,500 |
| worst failover with the backlog | 446 ms | 138 ms |

That meets the goal of 500 MB at rest, and misses it while the queue fills at full speed.
Two repetitions failed, at 5.8 and 3.5 million requests: the load average had passed 500, and a submission stayed `unknown` for 30 s. The old cache was not run at that load.
**The change is reverted.** With it a slow flush leaves the cache no blocks, so every lookup reads its filters again just when the disk is slow. 42 MB are not worth that.

The use of idle capacity has no small cause: the allowance trades it against the tightest streams' misses. It is unchanged. On fresh seeds, 30 s each:

| | fall of the idle slots | added item time, over the idle time | loss of the worst stream, in points |
| --- | --- | --- | --- |
| `vireo sim`, 800 slots in machines, seeds 961 to 963 | 87%, 93%, 93% | 80%, 100%, 101% | 0.05, 0.10, 0.06 |
| `vireo bench`, 15% of the size, 140 slots, seed 971 | 86% | | none |

Four more seeds of `bench` ran at load averages of 130 to 900, and say nothing about the goal. Three of them had under 40% of a stream on time without any backlog, and the fourth went from 99.9% to 25% with one.
