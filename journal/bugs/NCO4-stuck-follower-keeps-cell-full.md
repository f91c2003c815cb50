# NCO4: a follower with a stuck disk kept a full cell full

**Found by.** The tester of the core.

**Symptom.** Requests were refused as `storage_full` while four of five disks were 75% empty.

**Cause.** A stuck member answers heartbeats with its last measurement, and the leader counted it without a time limit.

**Fix.** `ListDiskSpaces` omits a stuck voter.

**Test.** `TestLeaderOmitsTheDiskSpaceOfStuckVoters`, and `stuck_disk_keeps_cell_full.py`.

**Cost and limits.** A follower that stores nothing for 3 s because its disk is full no longer holds up the cell either, like one that has stopped.
