# An audit with every feature on

An independent check of the promises of the brief and the documents at 33aa53ff. Most earlier bugs were at the seams between features, so one cluster ran all of them at once.
The harness is a black box outside the repository, and shares no code with `integration/audit` or the history checker. It uses the command, the Go and Python SDKs, and HTTP.

**No run lost an accepted request, changed an outcome, repeated an effect or was shown to have a false late flag.** It found one crash, in the Python SDK, and [a queue that got no worker](#a-queue-that-got-no-worker).

## Method

| part | what runs |
| --- | --- |
| cluster | Two cells of three in two partitions, growing to four cells in three. Three zones, three gateways, three spares, eight or nine dispatchers |
| workers | Six machines with 11 stages and eight slots, two with three stages, and seven workers of one stage, one of them a canary. Go and HTTP |
| chain | Twelve stages: all four modes, both inside and outside a split, with `batch_by`, `ignores_payload`, `skip_to` and final outputs |
| streams | Eight, of which one has 40% of the load: 300 ms, `fail_late`, a retention of 2 to 4 s, uploads, two background streams. Six have `keep_failed`, and all have an outcome feed |
| clients | 200 sessions/s through the Go SDK and HTTP, a Python client, bulk submissions of both SDKs, and `vireo import`, which is killed at random. A fifth of the keys are hot, 12% repeat an earlier one, and a fifth of those two kinds have other content. Resends, progress reads, cancels |
| handlers | 3% of the runs fail, ask for a retry or a delay, end in doubt, do not start, crash or are slow |
| sinks | Two PostgreSQL sinks on one table with a trigger, three webhook sinks whose receiver rejects 2%, Go readers, and Python readers that keep their cursor through the restore |
| operator | `config apply` every few seconds (a stage added or removed, options, `max_batch`, `on_part_failure`, retention, pauses), holds, two concurrent retries, backups and `cell add`. Commands are killed and repeated |
| faults | A leader or a whole zone is killed, paused, drained, cut off (both ways, one way, or from one role), reset, delayed, wiped or given an old disk. A cell or all nodes are killed, with or without their witnesses. A member is lost to a spare. Independently, single workers, dispatchers, gateways, sinks, PostgreSQL and the store (SeaweedFS or a directory) fail |

After 60% of a run, the cluster drains, and its keys, feeds and lists are read. A backup from the middle of the load is then restored, with `--rerun-unfinished` for a third of the seeds, and the same load and faults continue.
The restored cluster is checked against every answer from before that backup began. Seeds from 100 on have faults and gaps of a third of the length. A seed fixes the choices of load and faults, not their timing.

Each handler run has a number, which is its output and its effect, and records the numbers of its inputs. Handlers draw skips and part counts at random. So the checker can walk back from every result, effect and
external call, and require one run for each stage and part over all generations of a key.

## Promises checked

| rule | the record must show |
| --- | --- |
| durable, outcome | P1: an accepted request never reads as absent, is in any later backup, and ends |
| one outcome, one request | All answers, feed records and webhooks of a generation are equal. A key has one ID per generation, also for a resend after its expiry. No ID recurs |
| result, options | The result comes from the key's own intact payload, through each stage and part of a route that was current at its accept, with that version's options |
| failure cause | A `stage_error` names a run that failed, `cancelled` has a cancel, and `deadline_exceeded` has `fail_late` |
| conflict, refusal | Other content is a conflict, and nothing else is. What was refused never runs. A marked resend is never refused |
| late | P3: no outcome is on time if its last stage began after the deadline, or if it was recorded over 100 ms after it, less the harness's measured stalls. `fail_late` fails nothing early |
| transactional, idempotent, at most once, one execution | P4, for each part and over all generations |
| cancel | A cancelled or expired request lists every `at_most_once` stage that has run |
| feed, sinks, webhook | No gap or changed offset. PostgreSQL applies each effect once and in order. A cursor yields each outcome once, and a signed webhook at least once |
| retry | Only a kept failure has a next generation, and the list has exactly the others. A complete retry starts or names each listed failure, also under faults |
| hold, batch, progress, import | A held stage runs no later request. `batch_by`, the larger `max_batch` and the canary's streams hold. Progress is well formed. The import reports each first outcome |
| protocol, operations, recovery, no crash | No undocumented error. Repeated commands succeed within 150 s, and a cell is whole within 60 s. No process crashes |

**Not checked:** P2's 10 ms, P5, reservations, rates and every other promise of speed, since the load average was 85 to 670 on 32 cores, and about half of the submissions were refused. Also lost unsynced writes, clock jumps, packet loss,
full disks, cells of five, `vireo recover`, `member replace`, upgrades, security, erasure times, Kubernetes, the TypeScript client, Python stages, the protocols `document` and `inference`, `import cancel`, and the deadlines of retries.
`effect_unknown` and `attempts_exhausted` are accepted without tracing each to a fault.

## The checker can fail

After each run, 28 corruptions of a sample of its record must each add a violation of a named rule. Two broken builds also ran for 30 s:

| build | violations |
| --- | --- |
| finished keys are not deduplicated | 14,451, of 15 rules |
| a new leader ignores checkpoints and intents | 2,973, among them 165 repeated `at_most_once` calls |

## Runs

| commit | seed | seconds of load | requests | faults | result |
| --- | --- | --- | --- | --- | --- |
| 33aa53ff | 2, twice | 40 | | | stopped by two errors of the harness, below |
| | 1, 2 | 30 | 3,143; 3,115 | 17; 19 | split requests that the restore failed were not listed |
| 0f939123 | 4 | 120 | 14,138 | 70 | the same; **the Python client crashed**; a wrong rule for conflicts |
| | 5 | 120 | 12,618 | 68 | a wrong rule for `not_found`; the corrected checker passes its record |
| | 3, 6, 7 | 120 | 7,746; 15,038; 11,812 | 58; 60; 70 | passed |
| 3f12c2fc | 8, 9 | 120 | 18,466; 18,341 | 70; 76 | passed |
| 105f8ed7 | 10, 11 | 180 | 27,640; 25,262 | 103; 106 | passed |
| 3b6ce37e | 13, 104, 108 | 100 | 9,292; 10,979; 16,848 | 46; 106; 151 | passed |
| c3695d55 | 114 | 120 | 7,192 | 98 | passed |
| | 19 | 120 | 3,823 | 46 | `config apply` timed out for 150 s, while the machine stalled the harness for about three quarters of the time. One corruption chose a key with a second submission, and was missed |
| | 19 again, 21 | 120 | 3,272; 3,168 | 47; 43 | Seven commands failed for 150 s, at a load average of up to 670 with 53% steal. No other rule was violated. One corruption chose a losing run, and was missed |
| 6849efef | 23, 19 | 80; 120 | 17,021; 25,346 | 52; 82 | passed, with the harness stalled for 2% and 3% of the time |
| 25024aea | 23 | | 19,353 | 69 | passed, and 28 of 28 corruptions were detected |
| | 108 | 120 | | | **three accepted requests did not end within 90 s** |
| with that fixed | 108 | 120 | 25,648 | 201 | passed, and 28 of 28 corruptions were detected |

Seed 19 ran a third time to test whether starvation had caused its timeouts. It passed with the same limits, which supports that but does not prove it. Both corruptions now choose an unambiguous target.

## Findings

- **The Python SDK could crash its process.** msgspec analyses a type at its first use, and a second thread can meet the half-built result. Two threads that read their first feed pages at once got a segmentation fault;
  a script with eight did in 5 of 10 runs, and in none of 30 after 70d0a29a built every decoder at import. Bulk submissions, lists and retries had the same fault. No release had those calls.
- **A split request that a restore fails is not in `requests list`,** so `requests retry` does not name it as skipped. That is deliberate, and `unfinished.csv` has it. The manual now says so.
- One of those seven commands was a `config apply` that was refused because the unchanged reservation would need 271% of the fleet. The costs had been learned during the starvation, and the figure stayed for 44 attempts on the idle cluster.
  That an idle cluster keeps its costs is intended, and the manual now says so. That traffic hardly corrects them is the known issue UW1: after 60 requests of 100 ms and 300 of 1 ms, a reservation for about a tenth of a worker needed 410 to 451%.
  The check uses the stream's usual work, which a gateway averages over 600 s of reserved traffic. The leader's mean weights a request by its share of that work, so cheap ones hardly move it.
  The change passed after 5,000 requests, or after a restart of the gateway and the leader; a new leader alone left 147%. No flag skips the check. The message names more workers and a lower `reserved_rate`, but not the restart.
- A backup keeps a hold, so a restored cluster can start with a held stage. `vireo status` shows it.
- Python's `submit` raises `not_found` if its accepted request finishes and expires during an outage. Go returns `StatusAccepted` with that code.
  TypeScript does as Python, and each SDK has a test of its behaviour. The manual promised neither, and now states both.
- The harness recorded about 50 of 100,000 on-time answers after their deadlines: by at most 26 ms without a measured stall of its own, and by 1 s during one of 2 s. It cannot tell its own delay
  from a false flag there. `integration/audit` judges receipts more exactly.

## A queue that got no worker

In seed 108 on 25024aea, three requests stayed queued at `split` for 90 s on an idle cluster without faults, which violates P1. Four others waited 20 s at `decode` on the same host. The three ran when the harness began to stop the processes.

The shard was on a log node that had recently led its cell. It counted 24 slots, and the other hosts of its partition 16. The logs fit a machine that had moved to another partition and kept its link to that former leader. Such a worker ignores the shard's claims.
That should only have delayed the queue, since a shard claims slots in turn. But it may claim another stage's slot only once in 100 ms, and its search for the stage's own slots in between moved the same index back.
So it alternated between two slots of that machine, and never asked another. The other stages gave it none either, because it seemed to have one.

Searches that include other stages' slots now have their own index, and a worker that has announced only other partitions is not claimed.
`TestWorkerThatIgnoresClaimsDoesNotPreventClaimsOnOtherWorkers` and `TestWorkerOfAnotherPartitionIsNotClaimed` failed before, with all 19 claims of a second sent to one worker.
They are the evidence for the fix. The record has no claims, and the seed had passed before, so its passing again proves little. No release had workers with several stages, or partitions.

**Not changed:** a host still counts the slots of such a worker, so `vireo status` can show too many for a partition.

## Two failures of tests on an overloaded machine

| observation | cause | change |
| --- | --- | --- |
| A retry of kept failures counted 649 of 655 | Most likely a page that was lost with its count, as documented; the log does not prove it. Pausing the cell for 21 s gave a count of 642, while all 655 were retried or named. Short pauses of the leader lost nothing. A repeated page names its skipped failures again, and the rule *retry* found no silent skip | If the counts do not add up, the test reads the keys. So it no longer fails for an unreported retry |
| `TestExpiredDocumentLeavesAVersionedBucket` timed out | It listed the key's objects once, and waited for that many versions. A refused upload's payload is among them until the next sweep: with a second upload it expected 4, and 3 remained. The failed run's logs have no error of the store | It compares at each poll, and adds such an upload itself |

A reviewer who wrote neither change found the second as strict, and the first looser by that one documented case.

## Wrong guesses

- Two runs did not drain. One had restored a hold. In the other, `config apply --wait` waited for a removed stage that a paused backlog needed.
- A submission that ends as a conflict can have run at stages without an external effect: a deposed leader had started its uncommitted accept.
- The position of a kept failure might have differed between members, so that a page token skipped some after a failover. It comes from the entry's clock, and is equal.

## The last run

On 93164a6b, which has the fix of the claims, the new seed 131 passed: 25,909 requests, 207 faults, and 28 of 28 corruptions detected.
