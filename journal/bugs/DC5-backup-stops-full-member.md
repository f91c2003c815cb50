# DC5: a backup stopped a member whose disk was nearly full

**Found.** By the tester of HC1's fix. With a backlog of 25 MiB and 20 MiB free, `vireo backup` made a member exit.

**Cause.** Only the periodic persist checked that `STATE` fits. A backup, a snapshot for a follower and a clean stop did not.

**Fix.** Those fail with `ledger.ErrNoDiskSpace`, which leaves the ledger usable. A clean stop ignores it, and the next start replays the log.

**Cost.** Such a member gives no backup, as before. **Test.** `TestSnapshotWithoutDiskSpaceDoesNotFailTheLedger`.
