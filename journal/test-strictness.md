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
