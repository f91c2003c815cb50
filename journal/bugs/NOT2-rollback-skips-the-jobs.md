# NOT2: after `helm rollback`, requests succeeded with the result of an empty payload

**Found by** the operator tester. A rollback restored workers that read the payload, and kept `ignores_payload`. One past a raise of `log.cells` deleted a cell that owned keys.

**Cause.** The chart had no rollback hooks. Upgrades had the same mistake for a shorter time: all settings were applied just after Helm's changes, so during a rollout
either the earlier or the new workers ran under settings that did not suit them. A refused file, such as a changed `effect`, had already replaced the workers.

**Fix.** See [the order of a rollout](../kubernetes-rollouts.md). A rollback has its own pair of jobs, because Helm runs the hooks as they were rendered for the target, which may be the first install.

**Also.** A service account in `log.pod` or `hooks.pod` now gets the pod's rights. A revoked `admin.token` fails the upgrade before any change, and the error names the Secret.
`objectStore.url: local` was a false lead: the schema refuses it.

**Cost.** The jobs have more rights. An upgrade takes 15 s longer if log pods are ready but the cluster does not answer. A rollback past an added stage that is in use is refused.
Helm leaves a refused rollback in the state `pending-rollback`, which blocks upgrades until the command in the job's error is run.

**Test.** `TestRollbackRunsEveryJob`, `TestSettingsSuitTheWorkersOfBothRevisionsDuringARollout`, `TestUnsafeRevisionIsRefusedBeforeAnyChange`, `TestStoppedClusterTakesOnlyStagesThatItsSettingsSuit`,
`TestWorkerRolloutEndsWithTheLastEarlierPod`, `TestServiceAccountOfTheValuesGetsThePodsRights`, and two checks of `scripts/test-kubernetes`.
