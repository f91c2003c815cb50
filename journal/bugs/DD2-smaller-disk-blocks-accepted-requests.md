# DD2: a slightly smaller disk kept accepted requests from ending

**Found by** the tester of the fix of ZC2, which caused it. With disks of 512 MiB and another file of 38 MiB on one, the last requests before `storage_full` waited for expiry.

**Cause.** Outputs must fit on each member with about as large a disk as the majority, but admission followed the majority alone.

**Fix.** The leader also refuses new requests while such a member lacks the margin plus the backlog's reserve, which counts up to one more margin.

**Rejected.** A narrower definition of "about as large": the capacity is measured too roughly, so ZC2 could return.

**Cost.** A cell with disks of a few GiB or less refuses earlier: after 2,172 results instead of 2,292 in the tester's script, which now passes.

**Test.** `TestDiskThatLimitsTheOutputsAlsoEndsAdmission`.
