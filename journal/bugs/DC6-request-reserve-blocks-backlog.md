# DC6: the disk reserve of each request stopped a whole backlog

**Found.** By the tester of HC1's fix: none of 120,000 requests finished, with 83 of 128 MiB free.

**Cause.** The leader deducted 1 KiB for each unfinished request, which exceeded what admission had reserved.

**Fix.** That reserve is gone, and every output claims its own space. [DC4](DC4-small-outputs-overrun-disk.md) has the attempts and the cost.

**Test.** `TestSmallOutputsOfALargeBacklogWaitForDiskSpace`.
