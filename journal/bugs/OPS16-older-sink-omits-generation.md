# OPS16: an earlier release's webhook sink posted a retry as a second outcome

**Found by.** The tester of the operator's tools.

**Symptom.** The receiver got `failed` and then `succeeded` for one key, both without `generation`.

**Cause.** No feature level covered retries.

**Fix.** A page of an outcome feed that has a retry needs level 8. The level depends on the page, not on the chain, so it also holds in an upgraded cluster whose settings never change.

**Tests.** `TestOlderReaderGetsNoOutcomeOfARetry`.

**Cost.** 2752578e has the same level as 6f4d295, so its sinks and Go readers are refused at a retry too. They lose nothing, and continue once they are upgraded.
