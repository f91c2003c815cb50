# The four outside suites at wire 4 and disk 3

**Problem.** The regression scripts, the cases, the audit and the dispatch audit are kept outside the repository. None had run in full since machines, partitions, zones, background streams and the new formats.

They ran once on 33aa53ff, on a 32-core VM with a load average of 60 to over 1,000, of whose CPU time about a third was stolen. No run lost data, doubled an effect or changed an outcome.

| suite | 6f4d295 | 33aa53ff | failures |
| --- | --- | --- | --- |
| the regression scripts, without the one that takes an hour | 182 of 189 | 185 of 189, 40 of them adapted | K10, which is a known issue; three by load |
| the cases | | 19 of 19 scripts, two adapted; the 8 workloads with a target of 99%; 3 of 3 unit tests, adapted | |
| the audit | 31 of 34 | 31 of 34, unchanged | three by load |
| the dispatch audit | 31 of 33 | 31 of 33, adapted | two by load |

## Set-ups that a deliberate change broke

Most were adapted from reading, before their first run, because a request that gets status 400 can also make a script pass.

| change | adaptation | scripts | tests in the project |
| --- | --- | --- | --- |
| A submission needs a key | add one | ST3, ST12, N1, N10, C10, C12, C14, R1, R2, T6; two cases | `TestSubmissionWithoutAKeyIsInvalid`, and those in each bug's entry. For the cases, `TestIdleFleetAdmitsABurstWhateverTheReservation` and `TestDrainFailsNoRequestBehindNginx` |
| A `retention` below 24 h needs the first-sent time | add it | 17, of H2 to H4, H6, K2, K3, K19, N8, N9, S4, F1, F3 and F16 | `TestShortRetentionRequiresASendTime`, `TestResendFromBeforeARetentionIncreaseGetsThePreviousRetention`, and those in each bug's entry |
| `vireo recover` needs the cluster's files and its cell count | pass them | O2, O3, O10, O14, N2, K1, V1, V5 | `TestOldMajorityWithItsOwnLeaderStopsAfterAForcedRecovery`, `TestLogFromBeforeAForcedRecoveryRemovesNoObject`, `TestRecoveryLeavesAGapIfTheLedgerIsAheadOfTheLog`, `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`, and those in each bug's entry |
| A group is no stage | count its workers at each stage; name its first stage in `skip_to` and in the status | D2, D9, D11; the dispatch audit | `TestMemberAfterAForbiddenEffectCommitsNothing`, `TestExpiredItemEntersNoFurtherMember`, `TestRequestForAStageWithoutAShardCanBeAborted` |
| A restore brings the objects | do not copy them | O5 | `TestLocalStoreOfARestoredDirectoryIsInsideIt` |
| `net/http` gets an error instead of repeating a POST | accept the error | K6 | `TestResponseToAKeyedSubmissionStartsBeforeItsAccept` |
| A new planner counts no earlier work, since before 6f4d295 | keep one planner | the unit test of cancelled requests | `TestDeletedRequestsLeaveEveryQueue`, `TestNewPlannerDoesNotCountEarlierWork` |
| Wire 4 allows no rolling upgrade | restart into the same build, which tests only the restarts. Two added scenarios make the full stop from 6f4d295 under load, and pass | nine of the dispatch audit | `TestPromisesHoldDuringAnUpgrade` |

## Failures by load

Both builds ran alternately on 16 cores at a raised priority. That does not prevent steal, which was 160 to 1,200 CPU seconds in the runs that recorded it.

| check | 6f4d295 | 33aa53ff |
| --- | --- | --- |
| the audit's `steady-3`: on time of accepted | 100% of 42,100 (passes); 99.6% of 21,709; 97.6% of 24,097 | 81.4% of 23,039; 77.5% of 32,319; 99.2% of 41,548 (passes) |
| `steady-5` | 93.9% of 19,202 | 86.7% of 25,220 |
| `overload-3`, its last 12 s | 94.7% of 10,129 | 89.1% of 6,102 |
| T5: refusals over 10 ms (K17) | 14 of 541 | 15 of 561 |
| T10: the same in the Go SDK | 205 of 389 | 116 of 497 |
| K5a: results on time, of the 500 that its set-up needs | 34 | 81 |
| the dispatch audit's `steady` and `planned-restarts`, for 40 s | pass | pass |

The last two had first failed with four webhooks and one cancellation that the harness dated 48 to 80 ms after the deadline, with `late: false`. It dates them in its own goroutines, and tolerates 30 ms.

**Not settled.** Under steal, the new build had a smaller share of its accepted requests on time in every pair but one. Where both failed `steady`, it had more on time, since it accepted more.
That fits the change that refuses a stream only while most of its requests are late, but no run isolated it. `overload-3` had fewer on time too. A quiet machine must repeat both.

## A second run, of the safety checks

36 of them ran on c3695d55, while the load average rose to 1,900, and 31 passed.

- Three did not finish their set-up or their load in time. They passed at a load average of 100.
- N1 took one `unavailable` for a valid token. A slow gateway gives that answer in place of `unauthenticated`, and the token was not listed. The script now waits for a definite answer.
- **Not traced:** in one of six faults of the scenario below, some earlier requests had no answer for 20 s. A leader changed 1 s after the dispatcher was cut off, and 96% of new requests were refused.
  Resends that stay `unknown` under overload would explain it, and so would an intent that waits for its stage's `timeout`. The next 12 faults, at a raised priority, took 0.3 to 0.6 s.

All 36 safety scripts and scenarios passed on 25024aea, in 374 s.

### That pair of faults in the simulation

**Not reproduced.** The simulation cut every link of a host with an intent, and replaced the leader 0, 0.02, 0.1, 0.3, 1, 2 or 4 s later. Stages timed out after 30 s, and links after 2 or 5 s.
In 208 of 210 runs every earlier request ended within 2.6 s of the cut. The other two, of one seed, took 32.4 s and lost an intent, after a document had also crashed a worker. [That wait](../docs/dispatch.md#intents) is intended.
`TestNewLeaderRecoversTheIntentsOfAnIsolatedHost` keeps the scenario, without crashes. It passed 1,000 seeds, 252 of them with the intent still open at the election, and fails 18 of 50 if the leader does not ask the worker.

In the real run, each worker of the stage lost only its link to that dispatcher, and the stage had both workers at its next host. So nothing suggests an unreachable owner.
Resends remain the likelier cause. The gateways had 123 open calls at the election, the Go SDK repeats a refused resend for 30 s, and the check counts such a call as unanswered. The logs name no request, so this is not proved.

## The earlier open points

- **The `persistent` scenarios** pass. They choose their targets at random, so an added scenario cuts off or pauses the dispatcher of an `at_most_once` stage six times.
  6f4d295 exceeds the 20 s every time, and ends 14 requests as `effect_unknown`. 33aa53ff needs 0.4 to 0.5 s, and ends none so; see [the owner of an intent](intent-owners.md).
- **Q4** stays as [the review of the tests](test-strictness.md#the-audits-two-unflagged-deliveries) left it: a failure needs a cause, and two deliveries that were ready in time may be preempted.
- **Q5** had returned, and [is restored](bugs/Q5-property-tests-hide-violations.md).
- **Q8** is open. The check requires 99%, but no recorded run has reached it, and this machine was too busy for `scripts/test-kubernetes`.
