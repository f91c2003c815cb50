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

## The final round

| commit | run | attempts | result |
| --- | --- | --- | --- |
| 01bf39d | seeds 11 to 13, 2 rounds, 400 sessions/s | 250,811 | no violation |
| 01bf39d, with small limits | seed 14, the same size; 11 snapshots, some in several rounds | 103,808 | no violation |
| 01bf39d, with small limits | seed 15 | | **failed**: a node did not rejoin in 90 s, so the record was never checked |
| 01bf39d | the log's simulation, seeds 100,001 to 102,000 | | passed |
| 2f3dda7 | seeds 16 to 18 at the default size, and the directed tests | 19,784 | no violation |

In seed 15 a learner installed a snapshot every 2 to 3 s and rejoined only when the load ended. The last round of each transfer was
3 MB and took about a second, and the log was capped at 256 KiB, so the log had probably moved on each time. The default cap is 32 GiB,
or a quarter of the free disk. This is not fixed. The simulation sends each snapshot in one round, so it does not cover transfers in several.

`TestPlannedChangesCostNoRequest` had gained a skip for runs in which the generator lagged by 200 ms. That was less strict, and is
removed. The strict test failed 3 runs of 3 at 01bf39d, beside five audit clusters and with the generator 240 to 760 ms behind at p99,
by refusals and in three scenarios by failed requests. It passed its one run at 2f3dda7, on a quieter machine.
