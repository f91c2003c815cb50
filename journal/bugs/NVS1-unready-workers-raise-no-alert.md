# NVS1: no alert reported a worker whose handler was down

**Found by.** The tester of DSH8's fix, which caused it.

**Symptom.** With three of four handlers down, no metric named their workers.

**Cause.** `vireo_node_missing` did not cover the new state.

**Fix.** It covers it, as it did before that state existed.

**Tests.** `TestUnreadyWorkerIsReportedLikeAMissingNode`.
