# S10: a follower with a stuck disk blocked all backups

**Found by.** The storage tester (`storage/stuck_follower_blocks_backup`).

**Symptom.** 9 of 9 backups failed after 30 s while the cell served.

**Cause.** The gateway chose its source by the commit index, which advances in memory, and by a flag that was never cleared.

**Fix.** A node whose log write has taken 3 s no longer reports that it has caught up. A backup that chose it earlier is repeated.

**Cost and limits.** None.

**Test.** `TestFollowerWithAStuckDiskHasNotCaughtUp`.
