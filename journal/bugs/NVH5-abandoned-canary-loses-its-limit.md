# NVH5: a canary that was abandoned after a failed upgrade lost its limit

**Found by** the tester of the chart's fixes. With a share of 1%, it ran 66 of 98 requests.

**Cause.** An upgrade leaves the Deployment of a failed revision running, and `WaitForWorkerRollouts` took it for a finished rollout.

**Open.**

**Test.** `TestWorkerRolloutWaitsForTheDeploymentOfAFailedRevision`.
