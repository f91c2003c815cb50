# NPB4: the kept list of an expired split takes the last free megabytes

**Found by.** A developer, repeating the case of [NPB2](NPB2-expired-splits-end-slowly.md) with less free space.

**Symptom.** With 6 MiB free, all three members exited with ENOSPC at the deadline, in two of two runs. They kept running without `keep_failed`, without `fail_late`, and with 12 MiB free. In 2752578e and cc425922, members exit even from 35 MiB.

**Cause.** No claim covered the list that a failed split keeps. `computeJoinAllowance` always allows one, and `HasRoomForInputs` looks only at the failures that are kept already, so the first ones passed at any size.
Two lists of 2 MB took 8 MiB. A list can have 16 MiB, so larger splits should need more than 12 MiB; that was not tried.

**Fix.** `joinParts` checks that the list's size times `DiskBytesPerLoggedByte` leaves a third of the margin. If not, `buildFailureRetention` omits the list, and the failure is `not_kept`.
The check uses the core's disk budget, not `measureFreeBytes` as first proposed: that counts reclaimable space, and not the lists logged since the last measurement. Retries are not covered: see [NPB6](NPB6-kept-list-of-a-retry-fills-the-disk.md).

**Cost.** On a nearly full disk, more failed splits are `not_kept`.

**Test.** `TestExpiredSplitLogsNoListThatExceedsTheFreeDiskSpace`. With real processes and 6 or 35 MiB free, all 30 requests end and no member exits; 2 and 11 of them can be retried.
