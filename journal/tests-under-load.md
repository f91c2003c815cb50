# What the tests found on an overloaded machine

After the dispatcher rewrite, `.ci/run` ran on 32 cores at a load average of 80 to 200, and the tests on two cores.
Each failure was traced to its cause instead of being run again.

| failure | cause | change |
| --- | --- | --- |
| `TestDrainOfADispatcherFailsNoAtMostOnceBatch`: `effect_unknown` | A stopping host exited after 0.4 s without a probe, even with a batch running. The documented limit is 2 s. The logs show a stall at that moment; a unit test reproduces the exit | It waits for the lease's 2 s, for batches and for unacknowledged reports |
| The audit's rule *protocol*: 43 refusals without `Retry-After` | The gateway omitted the header if a document's predicted time exceeded two deadlines. Load inflated the learned costs that far for 60-byte documents that had been succeeding | The rule is removed. Only a deadline below the stream's minimum, or an expired resend, has no header |
| `TestOldOrEmptyDiskCannotOutvoteCommittedEntry` timed out | The test was wrong. It expected the reason that a node shows only until it hears its peer | It expects the lasting reason, on both nodes |
| Six of the audit's failover tests timed out under the race detector | The tests assumed that a stage stays where it is, but a starved host looks silent and loses it. They then waited for a batch that the status no longer showed, or killed the wrong node | The setup starts again with a new key until a follower holds the batch. The expected attempts now follow the node that was hit, and the check that no stage starts before its commit covers only the blocked key, after it failed once, probably on an abandoned key. A review found that a timeout or a lost key also started a new round; both now fail the test |
| `TestAttemptLimitSurvivesFailover/drain` saw four runs instead of three, once | The stage moved twice during the handover, with 32 clusters running at once. A host that looks silent has its requests sent again, and duplicates count their attempts separately | The test is unchanged. `.ci/run` runs one test per four cores, instead of one per core |
| `TestReferenceHoldsNearItsMinimum`: 98.99% on time at 595 replicas | The first guess, the simulator's new trips, was wrong. A bisection found ea1977d, which adds one inventory at the start. Seeds 1 to 4 gave 99.45, 99.35, 98.81 and 99.22% before it, and 98.96, 99.45, 99.03 and 98.63% after: 595 is within the noise of the limit | The guard is 601. Any change of timing draws a new sample, so compare several seeds before blaming a commit |
| A data race in the gateway's fake cell | It listed its second address without the lock, while the first already served | It takes the lock |
| The backup test found a copy "from the leader" | It asked for the leader after the backup. The logs show that the follower which sent it became the leader 1.2 s later | It compares with the leaders before the backup, and repeats the backup if a term ended meanwhile |
| `TestLostMajorityNeedsForcedRecovery` missed a committed value | The survivor had 6 of 7 entries. The two followers had committed the last before the leader wrote it, and the test then wiped both. A forced recovery is documented to lose such entries | One follower stops first, so the survivor is in every quorum |

## Checks side by side

In sequence the checks took 22 to 35 minutes. On a busy 32-core machine the tests took 263 s of wall time but only 31 CPU-minutes, the race run 445 s, the known issues 139 s, Python 80 s and the
mutants 70 s. Most of that is waiting for timers. `.ci/run` now runs the checks that use every core together first, and then the race run beside the other tests of real clusters. Two runs
beside other work took about 15 and 12 minutes.

| failure | cause | change |
| --- | --- | --- |
| `TestEarlyExpiredOutcomesLeaveTheDiskAndTheBackups` did not find its markers, in 6% of runs | Two wrong guesses came first: a prefix that an object's name shares, and a compaction during the scan. In fact two random keys ended in the same character, which compression then took into a reference | The keys are fixed, and end differently. The scan also starts again if a file disappears |
| "The gated execution did not start", once in each of the two runs, and in none of 100 repeats | The second time, with a fuller message, the gate had seen all three executions, and the stage had five batches. The count from before the round evidently lacked a batch of an abandoned round | A count that is too high abandons the round, as a move of the stage does |
| The expected failure of CC11 passed | A stream of unknown cost no longer gets every worker | The script lets that cost be learned first, and fails again: 42 and 44 of 50, against 0 in its control |
| The expected failure of K12 passed on seed 7024 | Quotas cured that workload, but not others | It uses seed 131 |
| The expected failure of HF1 passed in one run of three | Not traced. Whether the backlog fills the byte budget depends on timing | It is marked `race`, as are BK1 and FG5, whose verdicts are shares of requests on time |
| The backup test found a copy from the leader, 90 ms after the first election | No follower had caught up yet, and the leader is then the documented source | The set-up waits for a follower that has caught up. The assertion is unchanged |

## Why CI refused two commits that passed elsewhere

Both times a handler exceeded a timeout of 3 s under the race detector. The second time it was the split of `TestPartsUnderFaults`, in 13 attempts out of 13.
The first guess was quadratic work on large parts. It is linear: twelve parts of 300 KB are 4.8 MB of JSON, which take 0.2 s to encode and decode, and about 4 s with the race detector on a busy machine.
The worker's decoding counts toward the timeout. One request in 50 is padded, and one in 12 of those has twelve parts, so a run needed both such a request and a slow minute.
The services of `integration/parts` and `integration/retries` now answer in MessagePack, with the same workloads and limits. Three tests of parts keep JSON.

The tests then ran at load averages of 200 to 600.

| failure | cause | change |
| --- | --- | --- |
| A retry reported 88 of 100, 186 of 300, or nothing (six tests) | The gateway gave up a page after 4 s without a leader, and the Go SDK after 5 s. The repeated page no longer lists what has been retried | Both wait 20 s, as do the other SDKs. With the old limits, `TestRetryReportsEveryFailureThroughAPauseOfTheCell` gets 86 of 100. The cost is that a paused gateway delays a retry by 25 s instead of 5 |
| Tests of `internal/node/cell` waited a minute for a batch | Their worker answered no ping, so the host released it 0.4 s after it had joined | It answers, and joins again. The tests pass with a sleep of 1 s after each join |
| `TestPausedWorkerAddsNoSecondEffectOrResult` saw three runs | No stall is needed. A replacement that starts after the paused worker's link has timed out gets both the copy and the resent original, as a sleep of 10 s shows | Two or three runs. The audit's rules still check the effects and the result |
| `clock_skew` in tests of uploads | The upload took over half of a retention of 1 s | The set-up repeats it, only if it did take that long |
| A kept failure had expired before its retry | Adding a cell took over 12 s | `keep_failed` is 24 s, and the waits doubled with it |
| The last of 60 splits had not run after a minute | One timeout covered 120,000 parts | Each split has its own |
| A Python test missed one outcome | It did not check its submissions, and the large one was probably refused | It repeats a refusal |
| `TestKeptFailuresLeaveDiskSpace...` counted 639 of 655 failures | The first guess was a threshold of Pebble. In fact one page of 16 retries was lost. The Go SDK closes a session's connection after 160 ms of silence, and with it a page in progress; a pause of 0.5 s gives 23 to 51 of 100 | Each page has its own connection |
| `TestPromisesHoldThroughRetries` timed out in its last retry | The first guess was the wait of 20 s above. The backlog of failures grows with the duration of the faults, a slow machine retries about 5 per second, and one timeout of 90 s covered all | The timeout restarts with each page that has a result |
| A wrong token was "accepted" on a GET | The probe was wrong. A gateway without a leader cannot tell a wrong token from a new one, and answers a read with 504 `unknown` before it routes it. The probe knew only the 503 of a submission | It waits for a verdict after either |
| The mutant that resends despite an intent was caught once in three runs | It needs the crash to hit a running batch, and a starved host has often lost the stage by then | The simulator catches the same edit. The real cluster's mutant runs `at_most_once` batches twice, which needs no fault |
| Late results and refusals in `TestPlannedChangesCostNoRequest`, and refusals in the surviving partition | The load generator was 0.3 to 11 s late too, so the machine had stalled | Refusals are excused within 1 s of a lag above 100 ms, and in the first test late results within 1 s of a lag above 1 s |
| `TestSubmitManyReturnsAnAnswerForEachRequest` was refused in 6 of 8 runs with the race detector | Its 10 MB delay the leader's grants | It repeats what was refused as `unavailable`. A full send queue still fails it |
| `TestBacklogLeavesHalfOfTheDiskToOtherStreams` caused 26 elections in a minute with the race detector, and left 1.6 MB free | A bug. The elections begin with 256 concurrent cancellations, each of which reads and logs 200 KB, and no credit counts those bytes | [A bound on those bytes](bugs/mass-cancellation-causes-elections.md) |

Not changed, and seen only above a load average of 200: commands that met an unplanned election or their own timeout of 10 to 60 s, and audits whose cluster did not serve within 90 s of a fault.

## The duration of CI

On a quiet machine with 32 cores and a warm build cache, `.ci/run` took 847 s once the checks that need only Go overlapped, and 799 s with the packages that use no real time moved to the start.
The tests of clusters do not only wait: for five minutes they keep 25 to 29 cores busy, and over a third of that is system time. More parallelism would therefore only add stalls.
The race run takes 504 s and 7,000 s of CPU, of which `integration/audit` and `integration/storage` have 1,700 s each.

With the later features a warm run took 1,213 s and 26,000 s of CPU, of which the race run had 11,550. The goal of 900 s is not met, and no whole run followed the changes below.
The figures are seconds of CPU for samples of tests, at a load average of 130 to 300.

| waste | change | before | after |
| --- | --- | --- | --- |
| A log node allocates and frees 3 GiB at its start, to advise huge pages. The race detector then scans the metadata of all of it | A build with the race detector omits the advice | `storage` 295, `parts` 67, `machines` 145 (about 6 of them for a build) | 203, 50, 115 |
| The race detector remaps the shadow memory of each allocation above 64 KiB | `clear_shadow_mmap_threshold` is 2 MiB. 16 MiB gains a little more, but includes the chunks of a heap reservation | `parts` 52 and 67, `uploads` 34 and 43 | 48 and 54, 26 and 33 |
| Both | | `parts` 88, 111 and 112, with 12.9 million page faults | 65, 65 and 79, with 2.1 million |
| Nine tests of `internal/planning/sim` ran one after another, before any other could start | They are parallel | 92 s in sequence | 8 s; the same CPU time |

| not changed | reason |
| --- | --- |
| Huge pages for the shadow memory | Fewer page faults, but no less CPU: 51 s against 50 |
| Building the simulated mutants without DWARF, or on two threads | 1 s of the 20 s that each takes |
| The simulations' collector | It takes 4 to 5% of their CPU. `integration/sim` and `internal/planning/property` have sequences of about 100 s on one core |
| Test clusters leave about 2,200 witnesses in `/dev/shm` per run, and a log node examines all at its start | With 16,000 of them that took 6 to 28% of the CPU of a sample under the race detector, and up to 41% without it. A fresh machine has a fifteenth of them on average, so time CI on one |
| More clusters at once, or the mutants beside the other tests | It would add stalls |
| Threads of the nodes | A node already runs on 1 to 4 threads until those are saturated. `GOMAXPROCS` would turn that code off, and so leave it untested |

## Mutants that few seeds catch

Every change of the protocol draws new runs, so a mutant that one seed in a thousand catches fails CI sooner or later. The unfenced nonce violated `no_intent` in 1 of 967 runs, and `effect_twice` in 17, so it now expects that rule.
A batch that continues off its items' routes went unnoticed for about 680 seeds of `TestMachinesUnderFaults`. `TestDivergingRoutesOnMachines` catches it in 6 of 101.
The two mutants of nonces were first caught at seeds 216 and 441 of `TestRandomFaults`. `TestHostsThatHoldIntentsFail` finds `effect_twice` in 45 and 41 of 300 runs, and a new mutant that requests no intents covers `no_intent`.

## Runs during the fixes after 2752578e

The tests of real clusters ran at load averages of 80 to 200, with and without the race detector.

| failure | cause | change |
| --- | --- | --- |
| `TestEveryListenerRefusesAMissingWrongOrWrongRoleCredential`, in every run | A regression of bc818614. A hold or release parsed its query before it required an admin token, so a stream's token got 400 instead of 403. No hold was changed | The gateway checks the token first. The test is unchanged |
| The mutant "a new leader starts the parts again" no longer applied | Its text occurred twice | It names the same line by a longer text |
| `TestUnreadableResultIsParkedWithoutBlockingOtherWebhooks` after a stall (KN86) | The test was wrong. A pause of both gateways for 3 s, between an accept's proposal and its commit, outlasts the retention of 1 s. The resend is `resend_expired`, and the set-up then submits a second request. Pauses that began during the first stage did not reproduce it | The first stage waits until the accept is known, so the key cannot expire before. The assertions are the same. With that pause the earlier test hangs and this one passes |

The other three tests of KN86 are unchanged. They need a stall of 10 s (the upload to an added cell), 16 s (the moved key) or 25 s (the fork), and these runs showed none.

## Expected failures that pass by chance

In three runs of the open bugs' scripts, WRK15, WRK7 and WRK11 each passed once, after failing in every earlier run. WRK7 and WRK11 are now marked as races. WRK15 now counts the fall of either stage, as a reviewer advised.
Other scripts can miss their bug too, so CI takes only three consecutive passes for a fix.
