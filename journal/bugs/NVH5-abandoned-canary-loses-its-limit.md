# NVH5: a canary that was abandoned after a failed upgrade lost its limit

**Found by** the tester of the chart's fixes. With a share of 1%, it ran 66 of 98 requests.

**Cause.** An upgrade leaves the Deployment of a failed revision running, and `WaitForWorkerRollouts` took it for a finished rollout.

**Fix.** The job `apply` gets the names of the revision's Deployments. Where it must wait for earlier workers, it fails for any other, and keeps the settings.

**Cost.** The operator deletes that Deployment and upgrades again. The job would otherwise need the right to delete every Deployment of the namespace.

**Test.** `TestWorkerRolloutFailsForTheDeploymentOfAFailedRevision`, `TestApplyJobKnowsEveryWorkerDeployment`.
