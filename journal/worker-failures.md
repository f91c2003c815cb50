# Silent workers, stragglers and poison documents

## Problem

A paused or cut-off worker keeps its connection for seconds, a hanging document
looks exactly the same, and a crash does not say which of 64 documents caused it.
Every reaction adds load just when capacity has been lost.

## Design

One mechanism serves all three. The requests of a lost or overdue batch become
*suspects*: they run again ahead of other work, in batches of an eighth of the
size, on at most a quarter of the workers. So a hedge is also a step of the search
for a hanging document, and its 63 neighbours finish in under 2 s instead of after
the batch timeout (`TestPoisonDocumentFailsAloneWithBoundedAttempts`).

Splitting by 8 takes two steps from 64 to 1, so a crashing document ends 5
processes with `max_attempts` 3. Halving would end 9 and quartering 6.

On `herd.json` at `100,140,200,135,130,125` the simulator holds (worst stream
99.05%, with the first version of the policy).

## What went wrong

- **A hedge blocked the last worker.** With two workers, a 300 MiB document ran
  far longer than its extrapolated cost and was hedged on the other one. Only 70%
  of the 60 ms requests behind it were on time. A batch now waits half of its
  remaining budget before it is hedged, and a long one is never hedged on the last
  usable worker. The same test now has at least 99%.
- **Requeueing a prefetched batch as soon as its predecessor was overdue** bypassed
  the hedge budget, so a slow network could duplicate work without limit. Now it is
  only revoked at that point, and requeued unconfirmed only together with a hedge.
- **Hedging does not rescue 30 ms stalls.** A tight batch takes about 20 ms, so a
  second run that starts once the first is provably overdue ends after the stall
  does. What rescues them is dividing the slack again: on the reference, requests
  with 150 ms that stall at one of the first three stages are almost all on time,
  through batches of half the size afterwards. Those that stall at one of the last
  two are late. That is a floor of about 0.45% unless the margin exceeds the stall.

## A stall of the leader is not a failure of its workers

After a stall the leader's timers fire before it has read the results, so running batches were hedged and their workers
counted as lost: 2 of 8 in `TestStallOfTheCallerHedgesOnlyTheWorkerThatStaysSilent`. When `Schedule` comes more than 5 ms late, each running
batch now gets the stall's length more, once and up to 50 ms. The gain on real processes has not been measured.

## Lost workers are charged to a stream

The limit of a quarter counted running batches. A crashed worker has none, and a hanging document's first batch was a regular one, so
a steady supply of such documents took the whole pool. Each stream now has an account, and its lost workers count against the same limit as its batches.

The simulator, one stage of 16 workers with a timeout of 10 s. A healthy stream sends 1,500 requests/s with 150 ms, and another 100/s with 2 s.
The figures are the healthy stream's share on time on three seeds:

| the other stream | before | with accounts | its worst second with accounts |
| --- | --- | --- | --- |
| 1 hang a second | 71, 96, 78% | 100% | 100% |
| 10 crashes a second | 22, 21, 17% | 100% | 100% |
| 10 hangs a second, from the 5th measured second | 26, 31, 29% | 100% | 100% |
| 1 hang a second, and the healthy stream at 4,500/s | 48, 78, 53% | 100% | 100% |
| 10 crashes a second at an `at_most_once` stage | 94, 93, 92% | 100% | 100% |
| five streams share 1 hang a second | 46, 83, 87% | 100, 97, 100% | 75% |
| every document hangs, from the 5th measured second | 24, 19, 19% | 81, 100, 100% | 12% |
| 1 hang a second on 4 workers, healthy stream at 300/s | 9, 33, 12% | 75, 100, 78% | 0% |

The last three lose their workers before the evidence is in, and recover after one timeout. The cost falls on the failing stream: with one hang a second, 1 to 8%
of its own requests are on time instead of 69 to 96%, and with one crash a second 53 to 82% instead of 96 to 99%.

What went wrong on the way:

- **Waiting for the second hedge was too slow.** A loose request's hedge waits for half of its budget, and further documents hung meanwhile. An isolated batch
  now counts as lost once it is overdue. Together with the limit of half of the pool for all restricted streams, that took the five streams from 39 to 55% up to 97 to 100%.
- **A restriction ended with the backlog still there.** 1,858 requests moved into the shared queue, and 111 healthy ones were refused. It now lasts while any is late.
- **One square root of headroom for the other streams was too much.** On `chaos`, where one stream has a hang every 70 s, that stream fell from 97% to between 80 and 87%, because three lost workers
  were its whole limit. With the 0.2 square roots that prices use it is back at 97%, and no row above changed.

- **A charge outlived its cause.** With several shards, a worker can restart at another one, or connect again before its old link closes. Its stream then stayed blocked, which
  the protocol simulation reported on 5 of 300 seeds. Exits now count only up to the links that the host misses, and two exits older than 2 s no longer block a single batch.
  Guessing from the time of a link's last result whether it had been replaced let 80 crashes a second through on 120 workers (96 to 97% on time).
- **A restricted backlog attracted workers** to its shard and away from healthy traffic (94% on one of three seeds, with 120 workers). Shards no longer count it as a need.

Charging every stream that was in a lost batch was not built: after a partition of many workers it would block streams whose retries are the only way to clear them.
Retries in batches of one stream made no difference on `herd` (27 to 39 late requests, against 28 to 36).
