# The independent audit

## Problem

The history checker was written beside the system, drives it only through the Go SDK, and uses the simulated stages. A
misreading of a promise could be in both. `internal/cell`, where every promise is kept or broken, had one unit test. The audit
was done from the documents, by a reader who had written none of the code: first by reading, then with a test of its own.

## Design of the test

| option | verdict |
| --- | --- |
| Stages on the Go stage SDK, in worker processes | Rejected: their records need files and a second clock |
| Stages as HTTP services inside the test process | Chosen. One monotonic clock orders every send, execution and response. A killed worker leaves its handler running, which is the hard case of an attempt in doubt |
| Judge `late` by the client's stopwatch | Rejected: for plain HTTP it is not promised, and on a busy machine it would fail by chance. The rule uses a lower bound instead, from the first execution's start to the last one's end |

Three ideas did most of the work:

- Each attempt has its own `traceparent`, which reaches the stages but is not part of the content. "A refused attempt never runs"
  can then be checked even when another attempt on the same key is accepted.
- A stage's output is its input plus the number of the execution. "One consistent execution" becomes "everything visible is a
  prefix of one string".
- The seed shuffles the effect modes, so that external stages come first, last and next to each other.

## What reading found

The fault runs found none of these. The first three each have a test that fails without the fix.

| fault | how it showed | fix |
| --- | --- | --- |
| A graceful handover reset `max_attempts` | The handover checkpoints a request at its current stage, and every checkpoint cleared the retry counts. With a limit of 3 and one interrupted attempt, the stage ran 6 times instead of 4. A crash of the leader was handled correctly | The ledger keeps counts until a checkpoint passes their stage |
| A retry at an earlier stage replaced a later stage's counts | A new leader repeats the stages since the checkpoint, and the ledger held only the last retry record | It keeps the furthest stage's |
| A waiting call could get another request's result | An accepted call resumes as a read of its key. If the request had expired and the key was reused, the gateway and both SDKs returned the new result; the Go SDK even put the old request ID on it. It needs an outage longer than the retention | All three compare request IDs |
| Three mutants of the checker's own test no longer applied | Their code had moved to another file, and that test runs only under a build tag | Paths updated |

Found and left, as limits in [docs/guarantees.md](../docs/guarantees.md): `completed_late` can miss a pause or an outage; a
replaced leader can say `accepted` for a finished request; `net/http` repeats a POST without marking it.

Suspected, and wrong: a key that leaves the leader's index between a store lookup and its use (the index's floor forces a second
lookup); an intent that a checkpoint in the same entry clears (checkpoints apply first, and are always logged first); a log clock
that runs ahead after a failover (an anchor is dropped at the first entry of another term).

## Does the test catch anything?

One run of seed 1 at the default size against each of eight deliberately broken builds:

| broken build | violations |
| --- | --- |
| A new leader ignores intents | 14 *at most once* |
| A new leader ignores checkpoints | 153 *at most once*, 124 *idempotent*, 153 *one execution*, 53 *transactional* |
| Stored keys are not deduplicated | 249 *one request per key*, 43 *durable*, 1 *transactional* |
| An idempotent stage starts before its input commits | 3 each of *idempotent*, *one execution* and *transactional* |
| Retention is halved | 7 *durable*, 2 *one request per key* |
| The gateway ignores `elapsed_ms` | 101 *late flag* |
| A marked resend can be refused | 175 *refusal* |
| The leader answers `accepted` before the commit | **none** |

The last one needs a fault in the millisecond between a proposal and its replication, and at 100 sessions a second none hit. Random
faults are the wrong tool for it. `TestLeaderWithoutAMajorityNeitherAcceptsNorDeniesAKey` pauses both followers instead, and
catches it.

## A flood's first second

A new simulation test for "one tenant at ten times its share leaves the others at 99%" failed, twice:

| simulation | the other streams with a 150 ms deadline |
| --- | --- |
| `demo` on 47 replicas, one stream at 20 times its rate for 5 s of 6 | 94.2% to 96.9% on time |
| `overload` on 270 replicas, `team-02` at 10 times for all 8 s | 97.7%; nearly every miss is in the first 0.6 s |
| the same, measured from 1 s after the flood starts | 99.9% |

At 5e8bc0a, five seeds of the second row gave 97.6% to 99.4%.
For a while the test measured only the third row. Admission has since been [redesigned](admission.md#second-design-refuse-late-then-firmly),
and `TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart` asserts 99% for the first two.

## Runs

On a 32-core machine that other work kept at a load average of 45 to 160.

| commit | seeds | size | attempts | request IDs | violations |
| --- | --- | --- | --- | --- | --- |
| e582ba3 | 2, 3, 4 | 3 rounds of 8 leader faults of up to 3.6 s, 400 sessions/s | 1,619,114 | 41,350 | 0 |
| 230ea91 | 5, 6 | 2 cells, 2 rounds of up to 2.6 s, 600 sessions/s | 190,954 | 18,744 | 0 |
| 230ea91, with small limits | 7 to 10 | 3 rounds of up to 2.6 s, 400 sessions/s | 578,844 | 37,192 | 0 |

Most of the first row's attempts were resends without backoff, which the clients now have. The default run also passes with
every process under the race detector, and on two cores.

A run of minutes never fills the 512 MiB of log after which a wiped node needs a snapshot. The last row therefore used a build
overlay: 64 KiB log segments, at most 256 KiB of log, a ledger sync every 150 ms, keys that leave the leader's index after 1 ms, and
store lookups delayed by up to 57 ms. Its log nodes installed 67 snapshots.

Not covered here: power loss, which a kill does not imitate; five members; a member's replacement; rates above a few thousand
attempts a second. The log's simulation and `vireo bench` cover those.

## The first release

| commit | run | attempts | result |
| --- | --- | --- | --- |
| 01bf39d | seeds 11 to 13, 2 rounds, 400 sessions/s | 250,811 | no violation |
| 01bf39d, with small limits | seed 14, the same size; 11 snapshots, some in several rounds | 103,808 | no violation |
| 01bf39d, with small limits | seed 15 | | **failed**: a node did not rejoin in 90 s, so the record was never checked |
| 01bf39d | the log's simulation, seeds 100,001 to 102,000 | | passed |
| 2f3dda7 | seeds 16 to 18 at the default size, and the directed tests | 19,784 | no violation |

In seed 15 a learner installed a snapshot every 2 to 3 s and rejoined only when the load ended. The last round of each transfer was
3 MB and took about a second, and the log was capped at 256 KiB, so the log had probably moved on each time. The default cap is 32 GiB,
or a quarter of the free disk. That release shipped without a fix; 0735824 later pinned the log for a snapshot's receiver.

`TestPlannedChangesCostNoRequest` had gained a skip for runs in which the generator lagged by 200 ms. That was less strict, and is
removed. The strict test failed 3 runs of 3 at 01bf39d, beside five audit clusters and with the generator 240 to 760 ms behind at p99,
by refusals and in three scenarios by failed requests. It passed its one run at 2f3dda7, on a quieter machine.

## After the second round of optimization

Since 52fbae6 requests stay encoded, sequence numbers have gaps, the dispatcher's loop decides checkpoints, proposals and buffers are
reused, Raft sends and applies on the caller's goroutine, and deleted files shrink in steps. Reading those changes found no fault.

| suspected | why it is safe |
| --- | --- |
| Four goroutines number the requests, so accepts reach the log out of order | The ledger's table assumes no order, and makes a page again after freeing it |
| A handover's checkpoint clears the intent of a running `at_most_once` batch | It logs only requests beyond their last checkpoint, and entering an external stage always makes one |
| The encoder clears effects that the dispatcher still uses | A record takes the elements before the current stage; the dispatcher writes only that stage's |
| A proposal is reused while the encoder reads it | It is released at its commit, which follows `Propose`, which copies the data |
| Shrinking a deleted file damages a snapshot's hard link, or looks like damage to a reader | Only a file without links shrinks. After a read error, the log and the record store check whether the file was removed |
| A Bloom filter is unmapped during a lookup | A lookup holds the store's lock, and the store holds the filter's run |

### What the tests missed

| broken build | before | now |
| --- | --- | --- |
| An idempotent stage starts before its input commits | caught, but only at the first stage | also at a later stage |
| `accepted` is sent before the commit | caught | caught |
| An `at_most_once` batch is sent before its intent commits | **passed** the audit and `internal/cell` | caught in 3 runs of 3 |
| An outcome is sent before it commits | **passed** both | caught in 3 runs of 3 |

`TestOutcomesAndExternalStagesWaitForTheirCommit` holds a request in a stage, pauses both followers and releases it.

One of the checker's twelve mutants failed its test. When results became columns it was changed to reverse only the outputs, and so
no longer moved a failure to another request. It now reverses all three columns.

### Two changed tests

**`TestPlannedChangesCostNoRequest` had become less strict.** Its old form was wrong on an overloaded machine, where refusals are
correct. But the new form took any unplanned election as proof of a stall, and then dropped the 99% and excused the failures. A change that
causes an election thereby excused itself. In a build whose leader resigns 1.5 s after a configuration change, on a machine that kept up:

| test | on time during `add-stream` | failed requests | result |
| --- | --- | --- | --- |
| at b9f7644 | 89.7%, 91.7%, 88.1% | 0, 1, 4 | **passed** 3 of 3 |
| at 85e7e24 | 88.1%, 87.7%, 91.3% | 4, 4, 4 | failed 3 of 3 |

A pass again means what it meant at 52fbae6: no failure and 99% on time. Only the load generator's lag can excuse a miss, the result is
then a skip, and a failure outside an unplanned election still fails. A build without the handover fails both scenarios that stop a leader.
The right build passed 15 scenarios of 15 on 32 cores. On two contended cores it passed 19 of 20 and skipped one, with 40 refusals in
`replace-workers` whose cause was not found. An overloaded machine thus still judges less than the old test did, but says so.

With 32 clusters at once on 16 cores, 142 scenarios passed, 48 were skipped and two failed. In `add-stream` the change took 1.15 s, and the
new stream, which starts on a 1 s timer, rightly got `unknown_stream`. In `replace-member` three elections occurred, and the test excuses no
failure at one inside the leader's step. Neither was a wrong result, and [both causes were removed later](design-review.md#tests-on-a-busy-machine).

**The flood test is restored.** `TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart`, in `internal/sim`, has the fleets, factors and
limit of the two cases that [first failed](#a-floods-first-second), and measures from the flood's start. The simulator's default delays
fell in the same round, which makes it easier, so it was also run with the old ones. On time in the worst deadline class:

| case | delays | the test's seed | seeds 902 to 906 |
| --- | --- | --- | --- |
| `overload` | default | 99.96% | 99.88% to 100% |
| `overload` | 1 ms round trip, 3 ms commit | 99.92% | 99.32% to 99.98% |
| `demo` | default | 100% | 99.49% to 100% |
| `demo` | 1 ms, 3 ms | 99.48% | **98.35%**, **98.92%**, and three from 99.71% up |

### A report without its election

`TestLeaderAndWorkerKilledUnderLoad` once failed with "the report shows no election". Run at the lowest priority on one core beside busy
loops, two runs of six failed in that way, and the other four for lack of CPU. The cluster had elected a leader. The benchmark knew terms
only from status polls with a 300 ms timeout, and all eleven polls of each run had failed. It now also reads the status before and
after the run, with a 30 s timeout. With the polls' timeout set to 0, the test passes.

### Runs

On one 32-core machine, at a load average of 20 to 60, and up to 140 for the last commit. The commits differ only in `internal/plan`,
tests and documents.

| commit | run | attempts | request IDs | violations |
| --- | --- | --- | --- | --- |
| 85e7e24 | `chaos` at 220 replicas, seeds 711 to 720: [97.92% to 99.10% on time](one-machine-before-dispatchers.md#faults) | 18.0 million requests | | 0 |
| 94723d7 | seeds 21 to 23, 3 rounds of up to 2.6 s, 400 sessions/s | 411,643 | 48,661 | 0 |
| 94723d7 | seeds 24 and 25, 2 cells, 2 rounds, 600 sessions/s | 158,673 | 22,508 | 0 |
| 94723d7, with small limits | seeds 15, 26 and 27, 2 rounds of up to 2.6 s, 400 sessions/s | 319,918 | 39,688 | 0 |
| 94723d7, race detector in every process | seeds 28 and 29, the directed tests and the five scenarios | 19,181 | 3,004 | 0 |
| 94723d7 | the log's simulation, seeds 200,001 to 201,000 | | | 0 |
| fad8b4b | `chaos`, seeds 722 and 723, beside `.ci/run` and with 251 s of steal: **81.26% and 80.42% on time** | 3.6 million requests | | 0 |
| fad8b4b | seeds 30 and 31, and the directed tests | 15,058 | 2,202 | 0 |

The small limits now also close an entry at 2 KiB, checkpoint a handover 8 requests at a time, and shrink deleted files from 16 KiB
up. Those runs began 49 snapshot transfers, in 137 rounds. Seed 15, in which a node had never rejoined, passes.

Planned changes at 85e7e24, on `chaos` without its faults and poison documents: 15,000 requests/s, all four effect modes, 220 replicas,
seed 721, two clusters at a time. None had a violation, a failed request or an unknown answer. Three missed 99% on time, nearly all by late
results; these runs cannot separate the change's cost from the steal.

| scenario | duration | steal | on time during the change | refused |
| --- | --- | --- | --- | --- |
| `add-stream` | 10 s | 51 s | 100.00% | 0 |
| `replace-workers` | 20 s | 116 s | 99.76% | 6 |
| `ramp` | 60 s | 154 s | **98.37%** | 85 |
| `restart-nodes` | 25 s | 122 s | **98.04%** | 4 |
| `replace-member` | 15 s | 84 s | **95.93%** | 0 |

## After the prepared handover

Since 0e1ae36 followers rebuild the requests from the ledger's changes before they are elected, workers hold their results, and
the successor adopts running batches and announces itself before it has rebuilt. The promises are those of
[docs/guarantees.md](../docs/guarantees.md); every test that it names exists. Reading the changes found no wrong result.

| suspected | why it is safe |
| --- | --- |
| An adopted result came from another input than the checkpoint's | A leader sends a request to a stage with one input, only the next term adopts, and a request that has left the stage voids its batch |
| A batch ID of the old term matches one of the new | Both builds compare a result's term |
| A result overtakes the message with which its worker joins | A link's direct write first sends what is queued |
| A key is looked up before the store has the earlier terms' outcomes | Submissions wait until the last changes have been taken, which waits for the writer |
| A snapshot replaces the ledger under a prepared follower | The new state tracks no changes, so the next call returns every request |
| A second handover passes on an adopted batch | It is left out of the record, and runs again |

**One fault was found, by a test that took 13 s instead of 1.** From 917b165 a stopping leader kept voting for 0.5 s and handed over again
whenever the leadership returned. Two members that stopped together chose each other for 55 terms, until the 15 s timeout.
A node now exits after its second handover (000f74a).

### Interrupted handovers

`TestPromisesHoldUnderInterruptedHandovers` drains the leader nine times a round. Up to 40 ms later it kills, pauses or cuts off the
leader, a follower, the successor, a gateway or a third of the workers, drains one of the last three, or stops both followers
from answering, which fails the transfer. Each broken build ran once, at the default size:

| broken build | caught by |
| --- | --- |
| The ledger's changes omit accepts | *durable*, *one request per key* |
| They omit checkpoints | *one execution*, *transactional*, *idempotent* |
| They omit completions | *one outcome* |
| They omit intents | **not the audit**; the ledger's twin test |
| An adopted request is also queued | *right result*, and three more rules |
| A batch whose worker never joins is not released | **not the audit**; `internal/cell` |
| A batch is adopted although a request has left its stage | **nothing** at first; now a test in `internal/cell`, in 6 runs of 6 |
| Keys are looked up before the store is current | **nothing that CI runs**. With the small limits below, *durable* and *one request per key* in both audits |

### Changed tests

| test | verdict |
| --- | --- |
| `TestAttemptLimitSurvivesFailover/drain` | The test was wrong: a handover no longer interrupts the running attempt. It now expects exactly `max_attempts` executions there, and one more after a crash |
| `TestPlannedChangesCostNoRequest` (d9ae7c9) | A pass means the same. **It skips more**: if the generator lagged by over 100 ms, failures at a planned election now give a skip, and an election excuses every failure of an earlier term's request, not only those of its last 2 s |
| `TestPlannedHandoverRefusesNothing` (31c247d) | As strict: resends come from a map, and no order is promised |
| The gateway's tests on a clock without stalls (60418b3) | As strict: the limits are the same, on that clock |
| `TestDesiredReplicasFollowTheLoadAndNotTheFleet` (c66c0e8) | As strict: the same bounds, 2 s after the peak's window as before |
| The listeners' test | Stricter, except that `--metrics-allow-remote` is now checked only below the command line |
| `FuzzDecodeHeader` | It lacked the handover's field, so fuzzing could have failed on a right decoder. Added |

### Runs on one machine

32 cores, beside other work. The first three rows are from before cfa0827, and the rest from that commit.

| run | seeds | attempts | request IDs | violations |
| --- | --- | --- | --- | --- |
| 216 interrupted handovers, 400 sessions/s, at 3a876f4 | 41 to 43 | 709,444 | 68,607 | 0 |
| Upgrade from 0e1ae36, downgrade and upgrade, with a handover after each node, at 3a876f4 | 51, 52 | 133,939 | 20,466 | 0 |
| 72 interrupted handovers, race detector in every process, at 000f74a | 44, 45 | 128,804 | 23,508 | 0 |
| Both audits, 4 rounds, faults of up to 2.6 s, 400 sessions/s | 61, 62 | 544,967 | 56,685 | 0 |
| Both audits and the upgrade, 2 cells, 2 rounds, 500 sessions/s | 63 | 306,538 | 45,961 | 0 |
| Both audits with small limits, 4 rounds, 300 sessions/s | 46, 64 | 475,617 | 55,918 | 0 |
| Both audits, 2 rounds, and the directed tests, race detector in every process | 65 | 43,416 | 6,973 | 0 |
| `chaos` at 220 replicas: 98.92%, 99.18% and 99.18% on time, with 150, 94 and 89 s of steal | 821 to 823 | 5,395,823 requests | | 0 |

The small limits here are 64 KiB segments, 256 KiB of log, a ledger sync every 150 ms, eviction after 1 ms, slices of 8 checkpoints and
2 resumed requests, and a ledger writer that sleeps 60 ms before one task in 40. Their first run of seed 46 ended in an error of the test
itself, which took a slow old leader for its successor. The checker caught its twelve mutants. The log's simulation passed seeds 300,001 to 300,500.
Under `chaos`, refusals took 15.5, 6.9 and 6.9 ms at p99.9.

### Runs on separate machines

Commit cfa0827, on twelve VMs with 54 cores: three log nodes, two gateways, one load generator with the index service, and six machines with
240 sleeping workers. The load is `chaos` without its own faults: 15,000 requests/s and all four effect modes. `vireo check` judged each history.

| faults | seed, measured | requests checked | terms | failed | on time | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 10 handovers, each after `--safe-to-stop`; no poison | 811, 90 s | 1,502,333 | 10 | **0** | 88.5% | 0 |
| Handovers under three partitions, one of them one-way; a leader killed or paused in its handover; power loss on a worker machine, a gateway, each log node, and twice on all three | 812, 150 s | 2,401,163 | 25 | 11,467 | 69.6% | 0 |
| 23 faults at random times: power losses, partitions, handovers, also interrupted ones, and paused workers, with 3 to 8 ms of delay and 0.2% loss at the log nodes | 813, 150 s | 2,397,009 | 14 | 10,971 | 60.3% | 0 |

Over 96% of the failures are `effect_unknown`. **P5 was not shown there**: the first run was at 78 to 98% on time in the seconds before its first handover.
**P2's 10 ms was missed in two runs**: refusals took 8.1, 12.8 and 11.4 ms at p99.9, network included.

A rehearsal at 9c5d3ff checked 3.3 million requests without a violation. Its handovers came every 5 s without asking `--safe-to-stop`, and a restarted
node needed over 2 s to regain its vote. Three times the second voter then left first, and the cell stopped until it was back, as documented.
