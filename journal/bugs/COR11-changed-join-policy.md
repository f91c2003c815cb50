# COR11: a change of `on_part_failure` applies to requests that are already split

**Found by.** The core tester, as PAR2 the parts tester, and as OPS2 the operations tester.

**Symptom.** A request that was split under `fail` succeeded without a page, and the reverse.

**Cause.** The leader read the setting from the present chain when the last part ended.

**Fix.** It reads the setting of the [accept](COR3-replaced-split-fails-requests.md), or else the one that was logged with the parts. A retry is a new accept, so an operator can still set `continue` and retry.

**Cost.** A field in the list of parts. For a list of an earlier release, each leader reads the setting once.

**Tests.** `TestSplitRequestsKeepTheirPromisesAcrossStageChanges`, `TestAcceptWithoutSplitsKeepsThePolicyOfItsSplit`, `TestFailureNamesTheStageOfItsFailedPart`.
