# VC5: effects above the estimate filled the disks

**Found.** By the tester of the disk fixes: a majority crash-looped in 5 of 5 runs.

**Cause.** The threshold of the pause left no room to rewrite `STATE`, which holds the checkpoints.

**Fix.** A member's free space excludes its next `STATE`, and one that does not fit is postponed. [HC1](HC1-outputs-overrun-disk.md) has the attempts and the cost.

**Test.** `TestCheckpointsLeaveDiskSpaceForTheirCompletions`, `TestPersistWaitsUntilTheStateFits`.
