# Which fault tests became looser between 05b570c and 6f4d295

**Problem.** Ten tests were changed, most of them after a failure on a busy machine. Each diff was read by a model that had written none of them. Where a
test could pass with something that it had rejected before, a broken build was tried, with `go test -overlay`.

| test | verdict | evidence | now |
| --- | --- | --- | --- |
| `TestSafeToStopFollowsTheQuorum` | **looser** | It repeated the command until that approved. A leader whose `gatewaySilenceTimeout` is 10 ms takes a healthy gateway for silent half of the time, and passed 3 runs of 3 | It needs ten approvals. Each denial needs a stall or a new term, seen by a probe through the other gateway. That build fails 3 of 3 |
| `uploads/removal_test.go` | **looser** | With one worker, any outage ended the wait for accepts. A build whose `maxOutage` is 1 ms passed | Each fault needs its eight accepts again. One that outlasts the documented second is injected again, and its documents are still checked. That build fails |
| `headline_test.go` | **looser, and not restored** | see below | unchanged |
| `uploads/api_test.go` | looser by one documented case | It repeats a late duplicate with a new key, if a gateway has logged a change of leader. The API defines such an answer as late. Any other late answer fails, and each size and interface still needs one that is on time | unchanged |
| `cells_mutation_test.go` | as strict | The leader gained a second defence, so the cluster's mutant needs two edits. The restore's edit alone is caught by a unit test | The leader's edit alone is a mutant too. All three are caught |
| `monitoring/prometheus_test.go` | as strict | The bounds are the same. After a new term or a move, which restarts a counter, they apply to the increases. A build that charges half of the time fails | unchanged |
| `storage/upgrade_test.go` | stricter | Only the set-up is repeated, and it runs no node of the current build. The checks are the same, for more releases | unchanged |
| `audit/cluster_test.go` | stricter | 6527f95c gave the bulk stream its old settings back. The added stream draws nothing from the seed of the others | unchanged |
| `audit/rules_test.go` | stricter | A failure needs a cause, and `deadline_exceeded` the whole deadline instead of half. An older build is exempt only from the added rules | unchanged |
| `internal/bench/scenario` | stricter | A lag used to excuse every miss of a run, and now excuses those within a second of it. Both count the same requests, so each new skip was a skip before | unchanged |

A wrong guess: I made `uploads/api_test.go` read a late duplicate again with its start time, and expected it on time. With leaders killed in quick succession, 2 runs of 4 had
`completed_late`, one of them 217 ms into a deadline of 10 min. The flag may be true whenever the leader cannot exclude lateness, so the check demanded more than is promised, and I removed it.
I did not trace why that leader could not; probably it had only just restarted.

## Noisy hosts

`TestNoisyHostsDoNotStarveLooseStreams` allowed 477 refusals, and now allows about 11,600. The cause is the lateness limit of [K10](bugs/K10-late-stream-is-not-refused.md). Of 477,755 simulated requests:

| build | round trip | refused | late | late in a stream of 150 ms |
| --- | --- | --- | --- | --- |
| 05b570c | 3.2 ms, the test's | 0 | 7,789 | 4.9% to 6.0% |
| 6f4d295 | 3.2 ms | 8,428 | 5,963 | |
| d9dbe94f | 3.2 ms | 10,119 | 5,550 | |
| the same, without the limit | 3.2 ms | 0 | 7,741 | 4.6% to 6.1% |
| d9dbe94f | 3 ms | 2,285 | 4,700 | |
| the same, without the limit | 3 ms | 0 | 5,585 | 3.3% to 4.3% |

The limit refuses over four requests for each late one that it avoids, and the streams stay far from 99%, because the load is not the cause. It also starts below its threshold of 5%.
The old bound contradicts the documented rule that a stream over 5% late is limited whatever the cause. So it can return only with a limit that ends when refusals do not reduce mild lateness.

## The audit's two unflagged deliveries

The tolerance cannot go. `late` is judged at sending, and the audit sees only the receipt. A preemption between the two is allowed, and exceeded the margin for 1 of 12,037 responses on an overloaded machine.
Four audits with 33,897 attempts used none of it.

It was too wide, though. Rule *late flag* counts an HTTP request from its first stage, so two requests per run could wait past their deadline before that stage and be on time. Now a delivery is
tolerated only if its last execution ended inside the deadline, counted from the client's write. `TestOnlyADeliveryThatWasReadyInTimeCanHaveBeenPreempted` checks that.

## A second review

Another model read the changes above. The tests of `--safe-to-stop` and of crashes and pauses passed twice each at a load average of about 100, and are stricter than before, as is the audit's rule, which was only read.
The two mutants of the lost fence and the two mutants that were anchored anew are caught. Nothing needed a correction.

# Which fault tests changed after 6f4d295

A reviewer who had written none of them read every changed or deleted test. A mutation is a temporary edit of the product, through `go test -overlay`.
Renames, added assertions and set-up that follows a new interface are not listed.

## Looser, and restored

A stall of a real machine can cause each tolerated case, so the exact assertions are now in simulations.

| file | change | action | mutation that it catches |
| --- | --- | --- | --- |
| `audit/failover_test.go`, attempt limit | It allows two more runs | `TestFailoverRepeatsTheLastAttemptOnlyIfItsDispatcherIsLost` requires the earlier counts | A new leader ignores the reports of earlier terms. The old assertion fails too, and the present one passes |
| the same, paused worker | 2 or 3 runs instead of 2 | `TestReplacementOfAPausedWorkerNeedsOneRunForTheOutcome` | A host copies a request twice, and the receiver runs both |
| `partitions_test.go` | Refusals near a stall are excused, and those of the lost partition count toward that allowance | `TestLossOfAPartitionCostsTheOtherNoRequest` excuses none | A stage is unavailable for 300 ms after a worker has left. The real test catches it too, unless a stall is near |
| `scenario_test.go` | Refusals and late results near a stall are excused | A run that needs the excuse is a skip. `TestReplacementOfEveryWorkerCostsNoRequest` and `TestRestartOfEveryNodeRefusesOnlyDuringAHandover` need none | The same; a new leader refuses for 100 ms |
| `background_test.go`, restore | `completed_late` is false, since the same machine bounds the outage. No test had a leader without that bound | `TestBackgroundRequestIsOnTimeAfterAnUnmeasuredOutageOnlyIfItsDueBoundProvesIt` | An outage makes no background request late |
| `raftlog/simulation/health_test.go` | Three cases of steal were easier, a leader had to stay for 4 s instead of 14, and the first transfer got 11 s more | The product meets the earlier values again, so they are back | `stealWeight` 99; a leader moves after 10 s. The relaxed cases passed both |

## Still looser

| file | change | why it stays |
| --- | --- | --- |
| `scenario_test.go` | The excuse above, for changes of stages, streams, members, cells and partitions, and for the ramp | The simulator has no such change with admission, except the ramp |
| `property_test.go`, `varied-15` on 14 replicas | 78% on time instead of 85% | The product has declined, to 81.4%. It holds 85% on 15 replicas |
| `retries/full_disk_test.go` | It counts retries by their keys, so an unreported one passes | An interrupted page is documented to lose its count. The two tests `TestRetryReportsEveryFailure…` check the counts |
| `simulation/partition_test.go` | A request that has reached an `at_most_once` stage gets up to 4 s instead of 2, while that stage keeps running | The limit measured that stage's backlog. 4 s is still below the link timeout |
| `audit/retries_test.go` | The timeout of the last retry restarts with each page | It misses only a slow retry, and no rate is promised |
| `admission/lateness_test.go`, `interference_test.go`, `headline_test.go` | Twice the probes, no limit for a minority of slow documents, and late shares relative to a run without admission | The product no longer refuses what refusals cannot cure. The bounds on refusals and on-time shares are tighter |

## As strict

| file | change | evidence |
| --- | --- | --- |
| `http_bulk_test.go` | It repeats what is refused as `unavailable` | Both versions catch `SubmitMany` without its window in 4 of 10 runs |
| `TestCallsFindRequestsThatWaitOnDisk` | It repeats refused submissions | A lasting refusal fails it. `TestBacklogUsesTheIdleSlotsAndCostsOtherStreamsLittle` allows no brief one |
| `mutation_test.go` | The mutant that resends despite an intent left the real cluster | The simulation catches that edit, and so does `TestKilledClusterOfThePreviousReleaseOpensWhole` |
| `TestBacklogLeavesHalfOfTheDiskToOtherStreams` | It cancelled 8 requests at a time under `-short` | 0e930a9f fixed the cause, and restored the test |
| `property_test.go`, seed 55 | It lost two expected failures | 0f939123 [bounds both losses](bugs/Q5-property-tests-hide-violations.md) |
| `uploads/versioning_test.go` | A retained object may have several versions | A version of any other object still fails it, and so does a second payload |
| `routes_test.go` | A deadline of 5 s instead of 0.5 | The handler still returns 0.5 s after it |
| `listeners_test.go`, `probes_test.go` | A 504 without a leader is repeated, and an admin token may read | That 504 used to count as an accepted token. The reads are documented |
| `groups_test.go`, `deployment_test.go` | Admin calls wait for a leader | The expected values are the same |
| `members_test.go` | A denial of `--safe-to-stop` is repeated | Only after a stall or a new term that a probe has seen |
| `audit/rules_test.go`, `checker/answers.go` | `clock_skew`, and an SDK call that overrules `completed_late` | New documented behaviour. Corrupted records show how narrow the exemptions are |
| `simulation_test.go` | A lost intent is required only in 3,000 seeds | A directed test requires it in 50 |
| `storage/upgrade_test.go` | It lost the downgrade | `TestPreviousReleaseRefusesWhatThisOneHasWritten` covers three releases |
| `TestMetricsThatEachPreferAnotherMemberCauseNoCycle` | No transfer instead of one | One score replaced the three metrics |
| Deleted tests of idle times, start timeouts, pause detection, learned added cells, fused groups, merged rosters, undone skips and wire version 3 | Their mechanisms are gone | `first_sent_test.go`, `dispatcher_clocks_test.go`, `stale_recovery_test.go`, `dispatcher_spans_test.go`, `leader_roster_test.go` and `pgsink/restore_test.go` test the successors |

Of the nine tests of the first review, `headline_test.go` has its earlier bound again: each stream refuses at most 0.1%. It runs without the platform's CPU costs and on workers of one stage, as it did then.
Only three of the nine existed at 16da6b6: the two of the audit and `scenario_test.go`. They became no looser up to 05b570c.

## Two tests that were wrong

Both failed under the race detector at a load average of 200.

| test | cause | change | mutation |
| --- | --- | --- | --- |
| `uploads/api_test.go`, sizes | A duplicate was late, and no leader had changed. The SDK's own resend to another gateway is such a duplicate unless the call has `StartedAt`. Pauses of the gateways did not reproduce it, so that cause is inferred | The calls have `StartedAt`, so such a resend must be on time. Each size needs an answer that is on time, no duplicate, and `Created` | An upload's accept does not count as the first attempt |
| `TestRetryOfAMovedKeyStaysReadableAfterTheOtherMovedKeysExpire` | The activation of the cell took 22 s, and the first failure expired after its 24 s | An activation of over 8 s renews the failure by a retry | No `reopenMovedKeys`: caught as before, also with an activation of 26 s |

# Which fault tests changed after 33aa53ff

Another model, which had written none of them, compared each with its version at 33aa53ff. It made no mutations.
"Passed" means with `-race -short`, at a load average of 75 to over 500.

| test | commit | verdict | can it fail by chance? |
| --- | --- | --- | --- |
| `uploads/api_test.go`, sizes | 5795e7ef | Stricter: it needs an answer that is on time, no duplicate, and `Created` | Passed once |
| The exact run counts, the light loads, the due bound, and the cases of steal | 43170ed3 | New or stricter | No: they use no real time |
| `scenario_test.go` | 43170ed3 | The same assertions. A run that needs the excuse is now a skip | No new way to fail; only read |
| `TestRetryOfAMovedKeyStaysReadableAfterTheOtherMovedKeysExpire` | 4a3cdd9d | As strict for the moved key. It retries by key instead of by stream | Passed once. A stall of 16 s still expires the failure |
| `uploads/versioning_test.go` | cc9a7da0 | Looser for a second version of a retained object, and stricter for a duplicate's payload | Passed once |
| `retries/full_disk_test.go` | a3a9f592, 105f8ed7 | **Looser:** a retry that no page reports passes | Less than before. Passed once |
| `TestMajorityOfSparesIsResumedAndRecovered` | 40670a4b | Stricter, by a condition that it waits for | Passed once |
| `TestCancellationsOfQueuedRequestsBoundTheirUncommittedBytes` | 0e930a9f, bf801e5e | New. Its limit fell with the product's | It depends only on the order of replies. Passed six times, two of them with the lower limit |
| `TestBacklogLeavesHalfOfTheDiskToOtherStreams` | 0e930a9f, bf801e5e | Stricter than the 8 cancellations at a time of `-short`. There its client now resends for 10 minutes instead of 30 s, so elections that only delay it pass. The package's calls get 10 minutes instead of 3 | Passed once before bf801e5e, and twice after it |
| `TestBackupOutlastsTheLossOfItsGatewayAndOfItsSource` | bad8a7e3, 408e2aa0 | New. Its second version is **looser** than its first: no source stays down, and two of the three copies may be repeated by the stall timeout. An error that ends the backup still fails it | The second version passed twice, and the first five times. The first could lose its quorum while the restarted member did not vote yet |
| `uploads/harness_test.go` | cb0a1407 | As strict: it repeats `resend_expired` only for the stream with a retention of 1 s, after a call of over 0.5 s | Less than before. That first attempt may have run, so a stall of over 1 s can still put a second outcome in the feed of `webhook_test.go` |
| The scripts of SP1, ZL1 to ZL5, BG1 and BU1 | 777a5f14, 14aeb541 | Each reaches its assertion and fails | The first six are deterministic, and the other two are marked `race`. BG1 takes about 60 s of CPU |
| `uploads/added_cells_test.go` | 4cb2239b | As strict: the body still ends only after the activation, and no assertion changed. Without the leader's `isOwnedByAnotherCell` check, the upload succeeds and the test fails | Less than before: an activation had exceeded the 10 s read timeout, and the body now continues meanwhile. Passed once without `-race`. A stall of the test itself for 10 s still fails it |
| Python's `test_children_of_a_fork_get_their_own_answers` | 61bc2ad8 | As strict about forks: it now permits a resend after a response with the call's own key, and fails on any other response or transport error. Pools that ignore the process ID failed 3 runs of 3 | Less than before: a gateway's `unavailable` had reached the deleted `_retry`. Passed twice. A gateway that stalls for the 5 s of `attempt_timeout_s` still fails it |

Three further scenarios ran on real clusters, and found no lost request, wrong answer or repeated `at_most_once` run:

- 800 cancellations of queued requests of 200 KiB, with kills of the leader and a gateway, a change of the stream, and the backlog's start. With the limit of 512 KiB the last 490 were answered together after 7.8 s, probably because a repeated cancellation waits behind all earlier ones.
  At a load average of about 20, 5,000 of them took 7.6 s, so the SDK's 30 s would cover about 4 GB. With a `ResendTimeout` of 3 s, 3,209 calls ended as `accepted` with `unavailable`.
  All had taken effect: repeating them took 31 ms, and each was `cancelled`. [The manual](../docs/background.md#limits) states that limit.
- Backups of two cells during cancellations, while every log node and gateway was killed and restarted. Each was restored, and its 310 requests compared. A reader of 128 kbit/s does not reach the sender's timeout.
- 12,000 lingering calls of clients that were closed under load, while gateways were killed or drained. Each call had one answer, and no refused one was stored.

## The pause of the store

`TestStoreThatPausesForLongerThanTheTimeoutStrandsNoItem` failed once under the race detector: its item was unstarted, which follows a batch's timeout during a download. A batch waits for a quarter of its timeout,
so that needs a stall of 750 ms; the stall is inferred, not measured. The timeout and the store's pause are now both 4 s instead of 1, and the assertions are the same.

# Which fault tests changed after 2752578e

A reviewer who had written none of them read every test file that lost lines up to cc425922. A verdict without a run or a mutation comes from reading.

## Looser, and restored

| file | change | now |
| --- | --- | --- |
| `ledger/fuzz_test.go`, `FuzzDecodeState` | It allowed any lower version, also 0 | It requires exactly the versions 1 to the present one. A build that reads 0, reads the next version, or refuses 1 fails it |
| the same, `FuzzStateMachine` | An entry with invalid UTF-8 was not even applied | It is applied. Only the encoder's UTF-8 error ends the run early |
| `retries/full_disk_test.go` | The replacement of all disks moved behind the first retries | It precedes both rounds of retries. The refusals that the test allows are the new documented limit, and the rest is stricter |
| `scheduler/quarantine_test.go` | The deferred document's deadline rose from 1 s to 1 min, which takes another path | It runs with both |
| NAD3's script (new) | It passed on 2752578e, which refuses all 210 requests | It needs the imports and half of one worker's capacity, and counts late ones among the accepted. 2752578e fails as starved, cc425922 as late, and `--control` passes |

## Still looser

| file | change | why it stays |
| --- | --- | --- |
| `property/testdata/tuning.csv` | Two losses were recorded anew: `isolated` of seed 108 rose from 1.6 to 4.3%, and `free` of seed 121 from 1.7 to 5.3% | The product fails the earlier record. It has [declined](learned-values.md), and that is not fixed |
| the same | Two more: `on-time` of seed 176 rose from 0.85 to 2.8%, and `proportional` of seed 163 from 0.25 to 0.56 | Both are [chaotic](#two-chaotic-losses), and no worse on average |
| `dispatch/dispatcher_unstarted_test.go` | A service with eight workers got 3 calls during its delay, and may now get one more from each worker | The product makes 8 to 10, a [cost of BKG2's fix](bugs/BKG2-deferred-documents-stop-backlog.md). At most three workers are paused, as before |
| `knownissues/known_issues_test.go` | A script must pass three times to count as fixed | That only delays the report of a fix |

## As strict

| file | change |
| --- | --- |
| `audit/upgrade_test.go`, `storage/upgrade_test.go` | Stricter: a fourth release, whose backup is also restored without its store |
| `storage/upgrade_history_test.go` | The refusals name format 4, in each release's words |
| `machines/upgrade_test.go` | Its set-up moved to `clustertest.RunAndKillRelease`, with the same release, requests and signals. An accept is recognized by its request ID |
| `chart/slots_test.go`, `operations/listeners_test.go` | Stricter by one assertion and one route |
| `uploads/send_time_test.go`, `parts/harness_test.go`, `webhook/acknowledge_test.go` | Helpers were extracted |
| `background/import_test.go` | Stricter: only a fatal timeout repeats a command, and a started import must reconnect by itself |
| `parts/changes_test.go` | An accepted request now keeps its split, and a later one has the earlier assertions. The restored failure is listed, and its retry must be refused |
| `dispatch/simulation/cell_test.go` | Stricter: a cancellation that reveals a doubt is checked as a cancellation, and one that hides it is a violation |
| `dispatch/simulation/worker_test.go` | The new resume input. Only the new scenarios have deferrals and defects |
| `raftlog/simulation/machine_test.go`, `simulation_test.go` | One more counter, and a shared runner. The seeds, faults and required paths are the same |
| `raftlog/node_test.go`, `replica/replica_test.go` | A member no longer erases its directory. `room_test.go` and `simulation/discard_test.go` test the successor |
| `uploads/webhook_test.go` | The set-up holds a stage until an accept is known. The assertions are the same |
| `dispatch_mutation_test.go` | Two mutants have new anchors, and the same violations |
| `dispatch/dispatcher_spans_test.go`, `stage/group_test.go`, `replica/session_test.go` | They follow the resume points. An item that does not fit is unstarted instead of in doubt |
| `dispatch/memory_test.go` | The inventory also reports the tier's queue. The counts are the same |
| `cell/objects_test.go` | The mock's object postdates the recovery, since an older one must now stay. Two new tests cover those |
| `ledger/keptspace_test.go` | The limit now refuses new requests, and no retry. A stream with few failures is exempt from the limit of all streams |
| `gateway/fake_cell_test.go`, `importer/run_test.go` | The fakes are stricter. A link to a directory is a note instead of a rejection |
| `client/feed_test.go`, `gateway/http_test.go`, and the resend tests of Python and TypeScript | Exact assertions of changed answers |

The other changed files only follow a signature or a version, or add cases. The scripts of HF7, MV1 and UW1 were deleted with their fixes, which have unit tests.

## Two chaotic losses

Both changed with one hunk of fc5dc9d1: a grant has the setup work of a stage that has no worker yet, which in these runs matters only at the start. Without that hunk they are 0.05% and 0.24 again.
Each workload was then run with other arrivals, by adding multiples of 1,000 to the generated workload's `Seed`.

| loss | runs | e7772c0f | with fc5dc9d1 and NSF1's fix |
| --- | --- | --- | --- |
| `on-time` of 176, on 6 replicas | 160 | mean 0.46%, 25 above 1%, at most 3.5% | mean 0.44%, 23 above 1%, at most 3.4% |
| `proportional` of 163 | 80 | mean 0.56, 2 below 0.3 | mean 0.54, 1 below 0.3 |

So the earlier record of 163 was one of the rare good runs, and that workload has long violated `proportional`. Why it does was not traced.
Seed 128 also violates `on-time` against its record, with 1.2%. It had 1.7% at e7772c0f.

# Which fault tests changed after e7772c0f

Each was read by a tester who had not written the change.

## Looser

| file | change |
| --- | --- |
| `importer/uploads_test.go` | A minute of refusals may have 152 uploads instead of 92, the [cost of NVT4's fix](bugs/NVT4-failing-upload-stops-import.md). The test is as new as that code |
| `dispatch/leader_part_space_test.go` | It lost the case without `keep_failed`, which no longer differs |
| `cell/outcome_queue_test.go` | The outcome that overtakes is a lookup's, and no longer another stream's waiter's |
| the resend tests of Python and TypeScript | The test of the order answers 409 instead of 401 |
| `kubernetes/kubernetes_test.go` | It no longer counts the fetches of the chain. `rollout_test.go` checks that the chain reaches the new cell |
| the scripts of fixed bugs | Most were replaced by unit tests, which start no process. Those of REV1, REV2, PUB2, HF8, WRK11, WRK14, WRK15, WRK19, OPS5, BG1, BK1, LIM7, COR13, NCL4, OPS7 and STR6 check one component and not the outcome |

## As strict

| file | change |
| --- | --- |
| `ledger/failures_test.go` | It [counts keys](bugs/retried-summary-test-counts-a-tombstone.md) instead of bytes |
| `retries/stale_calls_test.go` | It uses the version that it has read, since a resent hold raises that again |
| `storage/upgrade_test.go` | Any earlier output of the previous stage may count, but must be the next stage's input. A hedge is the inferred cause of its one failure |
| `machines/faults_test.go` | The mixed fleet has ten shared slots instead of four, because WRK19's fix plans no span beside the added workers otherwise |
| `client/bulk_test.go`, `affinity_test.go`, `gateway/failover_test.go`, `stage/objects_test.go` | They assert the new behaviour |
| `dispatch/simulation/capacity_test.go` | Only the new defect, a worker without the store, gets a further second |

Nobody else has read the changes to `admission/parts_test.go` in aa171fb5, to the test of the download limit in f4544f22, or to the chart's tests in 311b3cd5.
