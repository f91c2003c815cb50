# BKG11: a follower that was paused during a mass cancellation filled its disk

**Found by.** The background tester, on equal disks of 512 MiB.

**Symptom.** The follower exited with `no space left on device`, while the others had 140 to 260 MiB free.

**Cause.** The leader paces cancellations by the members that keep up. The follower then got seconds of them at once, each with a copy in the log and one in an undo record, and freed nothing before its next state file.

**Fix.** The follower paces itself. It appends nothing while the committed entries that its last measurement lacks could take its free space (`replica/disk_pacing.go`).
Below two thirds of the margin, its writer persists the state and excises the undo records before it goes on (`ledger/reclaim.go`).

Making the leader wait for every member was rejected: one stuck member would stop all backlogs.

**Cost.** On a nearly full disk a member catches up more slowly, and persists once for each 32 MiB of starts, or less on a small disk.

**Tests.** `TestFollowerAppendsOnlyWhatItsMeasuredDiskSpaceCovers` and `TestUndoRecordsDoNotAccumulateOnANearlyFullDisk`.
