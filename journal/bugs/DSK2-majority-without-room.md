# DSK2: a majority with intact data never served

**Found by.** The disks tester.

**Symptom.** One follower was stopped, and the other failed. The first returned and refused every snapshot for lack of room, so nothing committed.

**Cause.** A member could make room only by giving up its vote, which was allowed only while the leader had a quorum without it.

**Fix and cost.** Those of [DSK1](DSK1-member-erases-its-data.md). Making room no longer costs the vote, so the condition is gone.

**Test.** `TestMemberWithoutRoomForASnapshotCompletesAMajority`.
