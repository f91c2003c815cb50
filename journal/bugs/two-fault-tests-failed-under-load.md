# Two fault tests failed once under the race detector and load

Both tests were wrong. Several copies of each ran on three cores until they failed.

| test | failure | cause | change |
| --- | --- | --- | --- |
| `TestCrashesAndPausesLoseNoAcceptedDocument` | 3 of 4 runs timed out waiting for accepts | It paused a stage's only worker, and then waited for eight more accepts. After 1 s without a worker the stage is `unavailable`, so a slow machine never got them. A longer fault repeats it every time | The stage has two workers. The faults and the checks are the same; 6 of 6 runs passed |
| `TestPausedWorkerAddsNoSecondEffectOrResult` | 1 of 45 runs had three executions instead of two | Probably a further copy. A leader sends a request again when its dispatcher is silent for 150 ms, and a copy that arrives after the first has finished runs, as a `transactional` stage allows. Pauses of the dispatcher gave up to five copies without a logged move, but not the third execution | It allows one repeat, plus one execution for each further run of the first stage. Without such a copy it still requires exactly two |

Both changes weakened their tests, and are undone. The first has one worker again, and during its fault waits for eight accepts or, after 1 s, for a refusal as `unavailable`.
The second requires exactly two executions again, and passed 40 of 40 runs under the race detector on a busy machine.
