# Audit of the shards

Since 4fdd9d6, dispatch and admission were rewritten, and leader choice, feature levels, webhook parking and uploads were added. A model that wrote
none of that code checked the promises again.

No run lost an accepted request, changed an outcome, repeated an effect or reused a feed offset. The audit found two faults: the Go SDK's late flag, which
is fixed, and [needless failures](#open-healthy-requests-can-use-up-their-attempts) in a partition, which are not.

## Method

The black-box harnesses of the [earlier audits](audit-of-the-dispatchers.md) start real processes, kill, pause and partition them under load, and record
what clients, handlers, feeds and a webhook receiver see.

| promise | the record must show |
| --- | --- |
| P1 | one request ID and one outcome for each accepted key, from one execution of its route, also after power loss and with old or empty disks |
| P2 | no run of a refused key, and without faults a p99 of refusals within 10 ms |
| P3 | no answer or webhook with `late: false` over 25 or 30 ms after its deadline, and no early `deadline_exceeded` |
| P4 | one run at an `at_most_once` stage, one key and input at an `idempotent` one, and each transactional effect once in the feed |
| P5 | 99% on time without faults |
| progress | new results, and answers to earlier calls, within 15 to 45 s while a minority's fault lasts |
| cancellation | no hidden effect, and without faults no stage after the outcome |

Two kinds of scenario are new:

- **Two active shards.** Two cells, six dispatchers and four stages. An `at_most_once` stage and the last stage have 66 workers each, and the harness
  first checks that both shards have workers. One shard is killed, paused, or cut in one direction for 10 s from the workers, 20 workers, the log nodes,
  one cell or all nodes. Other runs overlap random faults. Six runs had 322 faults and 539,185 accepted requests.
- **Uploads.** Payloads of 300 KiB go through a directory that is swept every second, under random faults. Two runs accepted 7,058 requests.

## Runs

Other work shared the 32-core machine. The first two rows ran at load averages of up to 350, so processes also stalled for 100 ms or more at random.

| commit | scenarios | runs | passed | accepted requests |
| --- | --- | --- | --- | --- |
| d422db8 | all but upgrades; shards | 61 | 50 | 1,859,926 |
| ec38434, the new admission | dispatch faults, shards, uploads | 15 | 11 | 310,395 |
| fe09086 | no faults, overload, shards, upgrades from d422db8 | 12 | 7 | 434,991 |
| 9e2afa2 | log faults, upgrades from ec38434 | 35 | 35 | 1,876,359 |
| **2f1aadf**, the last | log and dispatch faults, shards, uploads, and six of the seven that fail at 4fdd9d6 | 22 | 22 | 995,600 |

The eight scripts that reproduce wrong answers of 4fdd9d6 pass at 2f1aadf. At ec38434, the protected stream of each of eight simulated isolation workloads has
at least 99.87% on time.

## The 20 runs that failed

Some had two symptoms.

| symptom | runs | cause |
| --- | --- | --- |
| `Cancel` returned `Late: false` up to 127 ms after the deadline, 6 times | 5 | The session's goroutine judged the answer, and the caller woke later. **Fixed** in fe09086: a blocking call judges again when it returns |
| the same in a handler of `SubmitAsync`, twice | 2 | The SDK reads the clock just before it calls the handler, so the thread must have been preempted in between. No library can exclude that |
| a webhook with `late: false` was handled after its deadline, 15 times | 5 | Probably the receiver's own stalls. With the kernel's arrival time, later runs under such load had none, while 4fdd9d6 had 5 in one run |
| calls with 64 KiB had no answer for 20 s | 2 | In the run that was traced, calls that were in doubt were resent for up to 21 s before they were accepted, while about 90% of new calls were refused. The SDK's limit is 30 s. The sampled ones then finished in about 2 s |
| a transactional stage ran after a cancellation, with no injected fault | 1 | Probably a stalled host that was taken for silent, which the [guarantee](../docs/guarantees.md#cancellation) excludes. No effect committed |
| P2 and P5 missed by far | 3 | The load average was about 330. At 30 to 45 the same scenarios passed |
| 98.75% on time | 1 | Not found. Three further runs, each beside one of 4fdd9d6, gave 99.97% to 100%, against 99.96% to 100% |
| `unavailable` during a rolling upgrade from d422db8 | 4 | Admission's messages changed within wire version 3, before its release |

## Open: healthy requests can use up their attempts

In the last run with two shards, 3 of 72,345 requests ended as `attempts_exhausted` after about 4.6 s, at a stage whose handler never saw them. Three earlier
runs had 3 or 4 such outcomes, which were not traced. P1 allows a failure, so no rule reports it. The suspected cause: a shard that is cut from its workers
hedges a lone request on three of them, the links time out together, and each loss counts as an attempt. Whether 4fdd9d6 does the same was not checked.
It was [confirmed and fixed later](platform-faults-and-attempts.md).

## Observations

- With every member short of CPU, two cells transferred their leadership 10 times in 80 s, mostly because another member seemed to commit faster.
- After a one-way cut between a shard and its workers, the last earlier request took 4 to 7 s to end, although the sibling was healthy. That matches the link timeout.

## Changed tests

- The backup test of c348505 now waits for a leader before it reads a status. Its assertions are the same, and the backup itself is not retried after a failure.
- No assertion in `integration` was deleted without a replacement. The upgrade audit now runs by default. From 4fdd9d6 it takes the full stop, so its
  rolling restart runs only with `-previous-binary`, as before.
- Two mutants became easier to catch. A new leader forgets all requests instead of half, and a lost shard that is not replaced violates
  `unsettled_placement` instead of `no_outcome`. Two new mutants cover `no_outcome`.
- The mutant "items wait for an unreachable shard" survived 2,000 seeds. A directed test now catches it, and the other 33 mutants were caught at once.
- One assertion of the reproducers for 4fdd9d6 still fails, and is wrong. It expects a new planner to report batches from before its start, which is the fault that
  another of them forbids. The assertion before it, that cancelled requests leave the queue, passes.

## Not covered

- Separate machines, packet loss, clock jumps, and the target load. The runs had 30 to 3,000 calls/s, and 7,500 in overload.
- A cluster that mixes 4fdd9d6 with this build, which refuse each other. The upgrade scenarios between two current builds raise no feature level.
- A forged outcome on real processes. Only the unit tests, the simulation and its mutant check that.
- S3, an outage of the object store, large results in it, and hanging documents on real processes.
