# PUB13: the chart's slots shared one port if the container set `PORT`

**Found by.** The tester of the public interfaces.

**Symptom.** Two of three sidecars exited.

**Cause.** The container's own entry followed the slot's, and so won.

**Fix.** The slot's entry replaces it.

**Tests.** `TestSlotsGetTheirOwnContainersAndScaleByPods`.
