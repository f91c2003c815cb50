# OPS14: a member that was down while the cell filled never rejoined

**Found by.** The operations tester, on equal disks of 256 MiB.

**Symptom.** The member logged "the snapshot needs 223 MiB, and the disk has 127 MiB available" each second.

**Cause.** It compared the snapshot with its free space and its ledger, and left out its Raft log of 51 MiB.

**Fix.** The log counts, and is compacted with the discard of [DSK1](DSK1-member-erases-its-data.md). The newest segment can hold an eighth of the disk and ends with uncommitted entries, so those are written to a new segment first.
The same check left out the files of a transfer's previous round, which the next round keeps or deletes. They count too.

**Cost.** None beyond DSK1's.

**Tests.** `TestDiscardFreesTheLog`, and `TestMemberWithoutRoomForASnapshotCompletesAMajority`, in which only the log's space makes room.
