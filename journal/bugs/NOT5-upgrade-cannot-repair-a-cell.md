# NOT5: `helm upgrade` could not correct a value that had stopped a cell

**Found by** the operator tester, with a memory request that fits no node, and with a wrong flag.

**Cause.** A rolling update replaces one pod and waits until it is ready, which needs a quorum.

**Fix.** The job `init` deletes the outdated log pods that are never ready during 15 s, except one that runs steadily beside a ready member. It reads the containers' readiness, which a cut-off kubelet does not change.
It first deletes the StatefulSet without its pods, since that would create them again from the old template. Helm's new one adopts the healthy pods, and replaces those in turn.

**Rejected.** A post-upgrade hook never runs under `--wait`. `maxUnavailable` stops healthy members. Readiness without a leader would let a rollout pass a member that has not rejoined.

**Cost.** Such an upgrade takes 15 s longer. If Helm is interrupted just after the job, the cell has no StatefulSet until the upgrade is repeated.

**Test.** `TestRolloutReplacesStoppedLogPodsAtOnceAndNoHealthyOne`, `TestInitJobKnowsWhichLogPodsAreOutdated`, and the check `upgrade_repairs_a_stopped_cell`.
