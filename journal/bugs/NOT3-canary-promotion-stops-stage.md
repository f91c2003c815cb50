# NOT3: promoting a canary with one `helm upgrade` stopped its stage

**Found by** the operator tester: 243 of 599 requests were refused, over 21 s.

**Cause.** The key `canary` was removed after the rollout, so every new worker was limited to the canary's share.

**Fix.** The job `init` removes the key before the rollout, if the canary's version is among the new workers. Removing it in every case would give an abandoned canary all requests, so then it stays until those workers have ended.

**Cost.** If the upgrade then fails, the promoted version has no limit until the next upgrade or rollback.

**Test.** `TestSettingsSuitTheWorkersOfBothRevisionsDuringARollout`, `TestInitJobKnowsTheVersionOfEveryWorker`.
