# NVH4: a cell that was abandoned and added again kept its bootstrap permits

**Found by** the tester of the chart's fixes. After the loss of its volumes it started empty, and 9 of 20 `at_most_once` requests ran twice.

**Cause.** An upgrade leaves the StatefulSet of a failed revision running. `prepareCells` issued new permits, which only a starting pod deletes. The fix of NOT1 introduced it.

**Fix.** A member whose pod exists, and is not terminating, gets no new permit. One that has not started still has its first.

**Cost.** If the pods of an abandoned cell have lost their volumes, delete their StatefulSet before the next raise.

**Test.** `TestRunningMemberOfAnAbandonedCellGetsNoSecondPermit`.
