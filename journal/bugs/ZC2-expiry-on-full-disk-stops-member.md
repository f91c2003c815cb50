# ZC2: a member exited when expiry began on a full disk

**Found by** the tester of the fix of DC4: with 70,000 results of 1,000 bytes on disks of 128 MiB, one member exited with ENOSPC in five of six runs. 05b570c refuses most of that import.

**Cause.** Members persist up to 5 s apart. Two had deleted the first expired files, and the third still had them. Its log did not explain the difference, so the leader
took it for a member with a smaller disk, and spent the space of the other two. The first guess, a margin too small for a flush, was wrong.

**Fix.** Each member also reports its capacity: the free space plus its own files. One whose capacity is within the margin of the majority's always counts.
The memtables now also stay reserved until their flush has ended.

**Rejected.** Counting every member lets a file on one disk stop the cell. Remembering which members were equal a minute ago does not survive a failover.
A first version deducted all of a member's lag, so one that was catching up would have stopped the outputs.

**Cost.** The field `DiskSpace.capacity_bytes`, and a listing of the store after each persist. On full disks, outputs wait up to 5 s longer, for the last member's expiry.

**Tests.** `TestMemberThatDeletesExpiredFilesLaterLimitsTheFreeSpace`, `TestLagOfAMemberDoesNotUseUpTheFreeSpace`, `TestDiskCapacityIncludesTheFilesOfTheLedger`.
