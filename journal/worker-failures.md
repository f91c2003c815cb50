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
