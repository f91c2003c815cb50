# QC2: tests that failed on a busy machine

- **Found by:** CI runs at a load average of 100 to 300 on 32 cores, and a developer who repeated them on six cores.
- **Common cause:** `.ci/run` allowed one cluster per four cores, but `-parallel` applies to each package, and all packages ran at once, beside
  the simulations. Starved leaders then transfer their leadership, which several tests did not expect. The simulations now run first, and then
  two packages at a time. That makes a run longer.

| test | cause | change |
| --- | --- | --- |
| `TestEveryListenerRefusesAMissingWrongOrWrongRoleCredential` | A gateway without a leader answers `unavailable` to an unknown token, which the test took for acceptance. Its scan of sockets failed if a process exited meanwhile | It asks again, also with a valid token, and repeats such a scan |
| `TestDashboardQueriesAndAlertsWorkInPrometheus` | It divided a counter that restarts with each term by one that does not | The same bounds apply to the increases over 80 requests. It repeats them only after a new term or a repeated attempt |
| `TestLargeContentThroughEveryInterface` | A call that the gateway resends to a new leader is a duplicate, and so `late`. Pauses of the leader did not show that; kills did, 20 times | It repeats a duplicate with a new key, and still requires an answer that is on time for each size |
| `TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint` | Its setup waited for a state that a late sweep skips. And the last check of `require.Never` ran after the call had returned and the directory was removed | The setup waits until the payload is gone. The checks run on the test's goroutine |
| `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost` | It ran `vireo cell add` before the new cell's nodes listened | The harness waits for them |
| `TestDashboardInABrowser` | Twelve scenarios shared a guard against hangs of 2 minutes | The guard is 8 minutes. Each wait for a text keeps its own minute |
| Four tests of 50 MB results in `stage` | The race detector takes over a second of CPU time to track the copies of one result, while the link can send no keepalive. The longer guard of Q1 did not help, since a link closes itself after 5 s | CI runs them only without the race detector, and with the guard of 20 s again |
| `TestBatchTimeoutEndsRunWhileTheHandlerHangs` | Those tests stalled the process, and a worker rightly blames no batch for a timeout during a pause | It runs alone |

Three fault tests are unchanged:

- `TestPromisesHoldWhileCellsAreAdded` exceeded the 90 s for one addition with eight race-checked clusters on six cores. It was still making progress:
  its three fences, each with a fault and a recovery, came about 20 s apart.
- `TestPausedWorkerAddsNoSecondEffectOrResult` and `TestCrashesAndPausesLoseNoAcceptedDocument` did not fail again after
  [their earlier changes](two-fault-tests-failed-under-load.md).

The ledger's property test drew new cases in each run. It passed with ten new seeds, and `.ci/run` now fixes its seed.
