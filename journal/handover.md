# Handing over at peak

## Problem

A restart or a replacement of the leader made about 10,000 requests late at 60,000 requests/s. That is the whole 1% that the
150 ms streams may miss in a minute. The old leader checkpointed every request and left. The successor then rebuilt 30,000
requests, every running batch was discarded, and each gateway sent all of its open calls at once.

## Which part matters

We did not know whether the pause, the discarded work or the cold scheduler cost most, so each was tried by itself in a patched
simulator: the reference on 662 replicas, seed 11, nine handovers 4 s apart. The figures are late or refused requests per
handover, of which 74 are background.

| pause | 5 ms | 20 ms | 30 ms | 50 ms | 100 ms |
| --- | --- | --- | --- | --- | --- |
| running batches discarded, as before | 2,766 | 4,010 | | 7,347 | 10,712 |
| running batches kept, and the same scheduler | 76 | 107 | 175 | 1,953 | 5,750 |

Both halves are needed. Discarding costs 2,700 even with no pause, and keeping the batches helps little above 30 ms, which is
the reserve of a 150 ms request.

## Options

| option | verdict |
| --- | --- |
| Two schedulers for a second: the old one finishes its requests while the new one takes the rest | Not built. It has no pause, but the term would no longer fence dispatch, and two schedulers would share each pool |
| Drain first: dispatch nothing until the running batches end | Not built. The longest batches take over 100 ms, which is the last column above |
| Workers describe their batches to the successor | Not built. The successor cannot know when it has heard from all, and a request cannot be taken out of a queue again |
| **The old leader logs its batches, and workers hold the results** | Chosen. The successor keeps exactly those requests out of its queues, and waits for nobody |
| Rebuild the urgent requests first, the rest later | Not built. The key index must be complete before the first accept |
| **Followers rebuild beforehand and follow the ledger's changes** | Chosen. The ledger lists what changed, so no second state machine reads the log |
| Followers do so all the time | Not built. It would shorten a crash's takeover by about 20 ms, for CPU on every follower |

## What each change gained

The real cluster at 662 replicas, with the leader restarted twice per run. The pause runs from the old leader's last dispatch until
650 workers have joined. Runs with more than 10 s of steal are left out here; they were far worse, before the handover too.

| change | rebuild after the election | pause | late per handover |
| --- | --- | --- | --- |
| none | 25 ms | | 10,108 (one run) |
| running batches adopted, calls attached through a window | 20 to 37 ms | 53 to 81 ms | 4,300 to 12,600 (eight) |
| and followers prepared | 5 to 22 ms | 34 to 62 ms | 2,900 to 6,800 (four) |
| and the measurements handed over, the old process alive for 0.5 s more, and 100 ms of waiting before the stop (not kept) | 7 to 10 ms | 40 to 41 ms | 1,300 and 7,000 (two) |

Adoption alone gained little, as the simulator had predicted for such a pause.

## A wrong guess: a cold scheduler is harmless

The first simulation cleared the running scheduler's delays and prices, and lost only 130 more requests. But the real cluster stayed
far above the simulator at the same pause. A faithful simulation, with a new scheduler and workers that join over 12 ms, showed why.
At a pause of 35 ms:

| the successor inherits | late per handover |
| --- | --- |
| the cost model only | 2,270 |
| and the delay histograms | 1,559 |
| and the deadline classes and each stage's means, without the histograms | 1,722 |
| **both** | **880** |
| both, and the load and prices | 1,422 |
| the load and prices only | 3,157 |

Prices follow the number of workers, and that is wrong while they join, so they start afresh.

## Tried in the simulator and dropped

| idea | result |
| --- | --- |
| Plan the last 120 ms before the pause with deadlines shorter by 15, 25 or 40 ms | 1,905, 1,810 and 3,145 against 2,270. With inherited measurements, 838 against 880 |
| Count the pause as queue time of each inherited request, so that it keeps a larger batch | 3,044 against 1,814 |
| Freeze the prices for the first 60 ms | 1,420 against 1,814 in one run; not worth a special case |

## What is left of the pause

In a quiet run: 8 ms to tell the workers and commit the list of batches, 3 ms for the election, 7 ms for the last changes,
5 ms to look up 13,000 running requests, and 15 ms for the dispatcher to take the workers' joins. The dispatcher then stays
saturated for about 40 ms. Up to a tenth of the batches are still run again when the commit is faster than the message to the workers.
The next steps would be to take the joins of idle workers first, and to have the old leader return late results instead of asking
workers to hold them.

## The whole scenarios

We had looked for the rest of the cost in the takeover, but much of it came 100 ms later: 662 workers opened TLS connections to the
restarted node at once. [Spreading those dials](member-changes.md), with the old leader voting for 0.5 s more, gave 298 and 132 late
requests in two leader restarts.

Runs of 60 s at 662 replicas, with tracing and no probe for steal, at commit 93ed215. member-changes.md has three more, which all held.

| scenario, seed | steal | on time during the change | worst stream |
| --- | --- | --- | --- |
| `restart-nodes`, 812 | under 1 s | 99.82% | 99.31% |
| `restart-nodes`, 811 | 161 s | 97.42% | 85.05% |
| `replace-member`, 811 | 3 s | 91.07% | 91.40% |
| `replace-member`, 812 | 10 s | 66.17% | 58.41% |

The last run was already late before the change began. In the third, the handover met a burst of 67,000 requests/s and cost 12,000, and
three further episodes followed within 9 s. We did not find their cause. Runs without any change show such episodes too, and our guess
for all of them is the dispatcher, which was 95 to 97% busy in two profiles of a burst.
