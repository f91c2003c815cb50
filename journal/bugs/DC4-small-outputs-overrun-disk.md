# DC4, DC6: small outputs overran the disk, and their reserve stopped a backlog

**Found.** By the tester of HC1's fix. 70,000 results of 1 KiB with an outcome feed crash-looped a cell on disks of 128 MiB (DC4). None of 120,000 results of 1,100 bytes was logged (DC6).

**Cause.** Outputs of up to 1 KiB were always logged. The 1 KiB kept for each request covered one of three copies, and only held up larger outputs.

**Fix.** Every output claims its space, and that reserve is gone. A small one needs the least margin, and none if the whole backlog fits at its size.

**Cost.** Small outputs now wait too on a full disk, and run again. **Test.** `TestSmallOutputsOfALargeBacklogWaitForDiskSpace`.
