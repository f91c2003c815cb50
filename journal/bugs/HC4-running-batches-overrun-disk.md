# HC4: the results of running batches overran the disk reserve

**Found.** By the core tester: with twelve workers and outputs of 250 KiB, all three members exited.

**Cause.** A lack of space stopped only new batches, and the last reserve did not grow with the running ones.

**Fix.** The leader logs only the outputs that fit, and an intent reserves the space of its output. [HC1](HC1-outputs-overrun-disk.md) has the attempts and the cost.

**Test.** `TestLeaderLogsOnlyTheOutputsThatFitOnDisk`, `TestIntentReservesDiskSpaceForItsOutput`.
