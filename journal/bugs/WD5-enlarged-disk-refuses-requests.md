# WD5: enlarging the leader's disk ended admission, and no gauge showed it

**Found by** the tester of the fix of DD2, which caused it. Disks of 512 MiB had 240 MiB free. Once the leader's had 4 GiB, the cell refused everything, with `vireo_storage_full` at 0.

**Cause.** The leader applied its own margin, 256 MiB, to every member. Only admission read the result.

**Fix.** Members report their margin, and the leader uses at most the majority's, also for outputs and parked outcomes. Its gauge includes the condition that admission uses.

**Rejected.** Deriving the margin from the reported capacity. That omits other files, so equal disks would keep less than their compactions need.

**Cost.** One field in the health report. A member that omits it counts with the leader's margin.
One full follower with about as large a disk as the others still ends admission, since it limits the outputs (DD2).

**Tests.** `TestLeaderWithALargerDiskUsesTheMarginOfTheMajority`, `TestLeaderReportsFullStorageWhileItRefusesForAnotherMember`.
