# BKG4: a backlog's outcomes took the whole disk

**Found by.** The background tester, with a backlog of 2 MB whose results had 100 kB.

**Symptom.** A reserved stream got `storage_full` for the whole retention, and so did each cancellation of a waiting request.

**Cause.** Starts stopped only at the margin, below the reserve at which the cell refuses everything. A cancellation needed the same margin.

**Fix.** A backlog whose mean outcome is larger than its mean accept starts only what leaves twice the reserve free (`cell/background_disk.go`), and its stream is refused meanwhile.
One whose whole remainder adds at most an eighth of the reserve still finishes. A cancellation needs half of the margin, which outputs above 1 KiB leave.

The existing threshold of a short disk would not do: it counts the Raft log as free, and the log's quarter of the space puts it below the reserve.

**Cost.** Such a backlog waits, also past its deadlines, while under a fifth of a small disk or 16 GiB of a large one is free. Its progress and a warning say so.

**Tests.** `TestOutcomesOfABacklogLeaveDiskSpaceToOtherStreams` and `TestCancellationFitsWhereOutputsHaveFilledTheDisk`.
