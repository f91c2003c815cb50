# NVH2: an upgrade removed the workers of a stage whose handler was down

**Found by** the tester of the chart's fixes. Ten accepted requests waited for ever.

**Cause.** `checkSettings` required ready workers, even with unfinished requests.

**Open.**

**Test.** `TestStageWithUnreadyWorkersAndUnfinishedRequestsKeepsItsWorkers`.
