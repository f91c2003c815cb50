# NPB4: the kept list of an expired split takes the last free megabytes (open)

**Found by.** A developer, repeating the case of [NPB2](NPB2-expired-splits-end-slowly.md) with less free space.

**Symptom.** With 6 MiB free, all three members exited with ENOSPC at the deadline, in two of two runs. They kept running without `keep_failed`, without `fail_late`, and with 12 MiB free. In 2752578e and cc425922, members exit even from 35 MiB.

**Cause.** No claim covers the list that a failed split keeps. `computeJoinAllowance` always allows one, and `HasRoomForInputs` looks only at the failures that are kept already, so the first ones pass at any size.
Two lists of 2 MB took 8 MiB. A list can have 16 MiB, so larger splits should need more than 12 MiB; that was not tried.

**Proposed fix.** Keep a list only if its size times `DiskBytesPerLoggedByte` fits in the free space, and mark the failure `not_kept` otherwise. In a trial, that check in `buildFailureRetention` made the test's assertion pass.

**Test.** The expected failure `TestExpiredSplitLogsNoListThatExceedsTheFreeDiskSpace`.
