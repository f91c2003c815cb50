# OD6: an empty disk of the same size refused the snapshot

**Found by** the tester of the operator's tools. A wiped member with a disk of 300 MiB could not rejoin a cell that still accepted requests.

**Cause.** A snapshot needed room for a whole log segment of 64 MiB besides, which exceeds the reserve of a disk under 640 MiB.

**Fix.** That room is at most 1/64 of the disk. Segments are sparse, and end early on a full disk.

**Cost.** None. **Test.** `TestSnapshotOnASmallDiskNeedsNoRoomForAWholeSegment`.
