# STR3: the results of parts have no memory limit

**Found by.** The stress tester.

**Symptom.** 380 requests that each waited for one part held 1,341 MiB of a budget of 1,024, and a reserved stream was refused.

**Cause.** The check of the byte budget exempted the end of a route, also that of a part.

**Fix.** A result counts in the queue of its join. One that must wait for other parts gets half of that limit, so there is room for those that end a split. The [oldest split request](PAR9-part-results-fill-disk.md) is exempt. The same run holds 837 MiB and refuses no reserved request.

**Cost.** A dropped result is computed again.

**Tests.** `TestSplitRequestsFinishWithinSmallBudgets`, `TestRandomSplitLoadsFinishAcrossFailovers`.
