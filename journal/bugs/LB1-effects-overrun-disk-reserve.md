# LB1: large effects still overran the disk reserve

**Found.** By the tester of HB1's fix, with effects in a checkpoint before the last, or in failures.

**Cause.** The sample had only the last checkpoint and the completion of a success, and the pause depended on the same estimate.

**Fix.** The sample has the effects of all checkpoints, and failures above the mean. Below a twelfth of the disk or 256 MiB, the stages pause whatever the estimate.

**Cost.** New field `UnfinishedRequest.effect_bytes`. Below that floor, even small requests wait.

**Tests.** `TestEffectsOfEarlierCheckpointsAndOfFailuresAreReserved`, `TestDiskIsExhaustedEarlierIfTheBacklogIsKnownNotToFit`.

The pause and its tests were later replaced; see [HC1](HC1-outputs-overrun-disk.md).
