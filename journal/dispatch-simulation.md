# Reviewing and simulating the dispatch protocol

## Problem

The dispatchers replaced the leader's scheduling in one change, with no unit tests. The design deviated from the paper review in three ways:
receivers did not deduplicate, a worker's forwarded transfer is not acknowledged, and a leader finds lost requests by inventories instead of
timeouts. A second model, which had not written the code, reviewed it, and wrote `internal/core/dispatch/simulation`.

## The simulation

It runs the real `Leader`, `Dispatcher` and `replica.Session` with 1 to 3 cells, 2 to 5 hosts and a random chain, and encodes every message.

| choice | alternative | why |
| --- | --- | --- |
| A modelled log: a term's records commit in order, any prefix of the rest survives, and a deposed leader runs on | The real Raft and ledger | Those have their own simulation. A run here costs about 0.1 s of CPU. The model applies records by its own code, not by `LoggedState.Apply` |
| Three levels: no faults, planned changes, all faults | One level with one set of rules | Under arbitrary faults almost anything has an excuse. The first two levels forbid any repeated execution, and any failure that a handler did not cause |
| An output extends its input by a number that no other execution has | Comparing final results | "One execution" becomes a prefix check on whatever commits |
| `effect_unknown` needs an outage of a worker of that stage, or of the host that sent the open nonce | Any fault as an excuse | Three of the faults below were needless failures, which no safety rule sees |
| Leaks are found by walking each state machine with reflection | An accessor for tests | It needs no production code, and covers fields that are added later |

## What was found

No run violated P1's single outcome or P4. All faults were of liveness, or failed a request without need.

| fault | found by | frequency | fix |
| --- | --- | --- | --- |
| A worker closed the link to its former dispatcher with batches and answers in transit, so a move caused `effect_unknown` | review, then seeds | 3 of 3,000 seeds | The link stays until the host releases it |
| A denied intent was repeated to the next leader, which granted it after the item had been dropped | review; seeds only once the checker tied the outage to the open nonce | 3 of 4,000 | A denied intent is revoked too |
| A worker that left during a move did not wait for its former dispatcher | seeds | 1 of 4,000 | It drains from every host that it joined |
| A late hello on a dead link replaced the live link, for the rest of the term | review, then the leak check | 1 of 3,000 | The lower link ID loses |
| The first placement used answers from before another cell's probe, and a stage moved at once | seeds | 5 of 37 seeds without faults | Probes at every tick until then |
| A worker kept the directory of a host that was gone, if no other host reached its version | review; no seed | | A directory ends with its link |
| A leader that resumed from a long pause found its links closed, and moved every stage | a manual test | | It waits 1.5 s |
| A stopping host exited while workers still forwarded to it, and the loss was found only after 0.5 s | review, then seeds | 1 of 10,000 | It waits 60 ms after a change of placement, and a third inventory follows a loss at once |
| A dispatcher closed its link to a stopping host before the acknowledgement, and replayed what had arrived | seeds, once routes skipped stages | 4 of 10,000 | The link stays until the next change of placement |
| **A backlog moved from host to host for ever** | a benchmark on a busy machine | 2 of 3 runs on four cores | below |

## The livelock

The review's wrong guess was that duplicates cost only work, and so need no deduplication. They also feed back. A host that absorbs a large
backlog misses six probes, so its stages move. Unacknowledged transfers are replayed, and the inventory omits the silent host, so the backlog
is sent again as well. The next host then has more to absorb. The simulation could not see this, because its hosts take no time per item.

`vireo bench --workload reference --replicas 800 --duration 8s --warmup 2s` under `taskset` on four cores, on a shared machine:

| build | run | moves | after the last arrival |
| --- | --- | --- | --- |
| before | 1 (12 s of load) | not counted | 2,512 requests had no outcome after 24 s, and none had come for 19 s |
| before | 2 | 475 | 69,157 requests were 460,000 queued items, no worker had joined, and no outcome came |
| before | 3, on a quieter machine | 3 | drained within 2 s |
| after | 1, 2, 3 | 19, 22, 9 | drained within 4 s, with no violation |

A stage now holds one copy per request and base, at the cost of a map entry per item. The silence timeout doubles whenever a replaced
dispatcher answers after all, from 150 ms up to 4.8 s, and halves after 5 s without that. The cost is that a real loss just after a false
alarm is found later. The two changes were measured together only.

A timeout per host would have needed three times as many moves to converge. One that counted every silent host would let a stuttering standby
slow the detection for all.

## The other two deviations

- **No acknowledgement of a forwarded transfer.** It is safe, since nothing is forwarded into or out of an `at_most_once` stage, or into any external one.
  A loss that closes no dispatcher's link is found by the periodic inventories, after 0.5 to 1 s.
- **Inventories.** A request can escape two of them while it is in transit, and then runs twice, which is safe. No run without faults did.
  A host that the leader takes to be silent is left out, so its backlog is sent again: that is why the timeout must adapt.

## Results

10,000 seeds pass in 156 s on six cores, and cover 96% of the statements of `core/dispatch` and `core/replica`. What remains is mostly
admission and the refusal of invalid messages. From the end of the last fault to the last outcome took 1.0 s at p99 and 2.8 s at most.

| in 10,000 seeds | count |
| --- | --- |
| outcomes | 1,771,305 |
| records lost with their term, and records that survived their leader | 27,776 and 28,150 |
| reports with an old base | 39,661 |
| batches of a dispatcher that had been replaced | 7,569 |
| denied intents, revocations, and intents lost with their dispatcher | 9,670, 36,928 and 2,035 |
| moves for a closed link, a stop, silence, slowness and isolation | 6,167, 4,494, 3,617, 313 and 131 |

The black-box audit's random scenarios found no fault of dispatch, but 23 late HTTP results that were not flagged, in four runs of four. The first
guess, a pause between the verdict and the write, was wrong. An instrumented gateway showed that connections made just before a restarted gateway
enabled receive timestamps never got any. It now enables them before it listens, and two further runs had no violation.

Eighteen mutants of the protocol each violate a named rule. Two needed changes. "A lost host is not replaced" survived 726 seeds, because
every fault healed, so some runs now lose a node for good. "A move forgets its attempts" took 605 seeds, and became a unit test.

## A mutant that was caught by chance

"A crash counts against the first member" lets a poison document stay in batches with later members, where a crash uses no attempt. Only
`no_outcome` caught it, in 2 of 401 runs, because that needs the crashes to continue for a minute. Commit e186d71c changed the timing of reports
on a slow network, and both runs then finished. Isolation had not regressed: without the mutant, no document lost more than two such batches from one step.

That bound is now the rule `repeated_span_loss`, for runs whose only faults are poison documents. `TestPoisonDocumentsInSpans` gives every worker
every stage. The mutant violates the rule there in 61 of 100 seeds, and the unchanged code in none of the 3,169 runs of the three poison tests.

## Replaced tests

| test | finding |
| --- | --- |
| `integration/audit/failover_test.go` | Stricter for a leader's crash, but its drain no longer stopped the node with the batch. `TestDrainOfADispatcherFailsNoAtMostOnceBatch` does |
| `node/cell/links_test.go` | It lost the result of an earlier term. The equivalent is a result on another link: `TestResultCountsOnlyOnTheLinkOfItsBatch` |
| `node/cell/leaving_test.go` | It would pass if a successor ran every request again. The simulation's planned level forbids that |
| `TestBatchInDoubtIsNoSampleOfTheCost` | Deleted without a replacement, and restored in `core/dispatch` |
| `integration/audit/handover_test.go`, `stage/run_test.go`, `planning/sim/sim_test.go` | As strict as before |
