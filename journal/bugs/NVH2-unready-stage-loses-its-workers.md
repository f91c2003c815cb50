# NVH2: an upgrade removed the workers of a stage whose handler was down

**Found by** the tester of the chart's fixes. Ten accepted requests waited for ever.

**Cause.** `checkSettings` required ready workers, even with unfinished requests.

**Fix.** Unfinished requests suffice for the refusal.

**Cost.** A rollback past a stage whose workers never ran is refused while requests need that stage.

**Open** for a cluster that does not answer (`TestStoppedClusterKeepsTheWorkersOfAStageInUse`). The record has no request counts, and refusing every removal would block the rollback of an upgrade that added a stage and stopped a cell.

**Test.** `TestStageWithUnreadyWorkersAndUnfinishedRequestsKeepsItsWorkers`.
