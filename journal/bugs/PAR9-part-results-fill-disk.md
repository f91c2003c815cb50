# PAR9: the results of open parts deadlock the cell

**Found by.** The parts tester. KN33 had listed it as untested.

**Symptom.** On disks of 256 MiB, one request with 1,000 results of 150 kB, or 100 requests that each lacked one part, waited for disk space for good.

**Cause.** A result was claimed like an output that frees space, but stays until the join. The limit of 4 MiB was checked only there, and nothing was kept for any request to finish. A retry started its parts without a claim.

**Fix.** Beyond the limit, a result is logged as its size, so one split holds at most 4 MiB of them. Every split and part leaves the claims for that, 16 MiB, to the oldest request that has been split. The parts of a retry wait for a claim.

The priority lasts until the outcome: if it ended at the join, a held join would let one request after another take the reserve. It goes by ID, so a new leader selects the same request.

**Cost.** Parts stop 16 MiB earlier on a full disk, and then advance one request at a time. A cell that an earlier release has stopped so has no reserve. It recovers if the missing results of its oldest request fit in a third of the margin, which holds on any disk from 600 MiB.

**Tests.** `TestSplitRequestsFinishWithinSmallBudgets`, `TestRandomSplitLoadsFinishAcrossFailovers`, `TestRetriedPartsWaitForDiskSpace`, `TestSplitRequestsFinishOnADiskWithoutTheReserve`.
