# OD3: a slow backup filled its source's disk

**Found by** the tester of the operator's tools. On disks that were 80% full, a member exited with ENOSPC some seconds into a backup at 1 MiB/s.

**Cause.** The backup's hard links keep the files that expire or are compacted meanwhile. The leader takes that member for one with a smaller disk, and does not wait for it.

**Fix.** The member ends the backup with an error once less than the margin is free and the links keep over a quarter of the margin.

**Cost.** Such a backup fails. A snapshot for a follower keeps files in the same way; see [its entry](OD3-transfer-fills-sender-disk.md).

**Test.** `TestSnapshotMayNotKeepDeletedFilesOnAFullDisk`.
