# NVH1: a raise of `log.cells` with a value that stopped pods could not be undone

**Found by** the tester of the chart's fixes. The rollback's job deleted cell 0's StatefulSet, and then failed with 403.

**Cause.** `findStoppedLogPods` listed all log pods, but the job's Role names only the revision's cells. The fix of NOT5 introduced it.

**Fix.** It skips the pods of other cells than the revision's.

**Test.** `TestInitJobDeletesNothingOfAnAbandonedCell`.
