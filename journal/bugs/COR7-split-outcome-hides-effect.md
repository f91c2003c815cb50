# COR7: the outcome of an aborted split request hides an `at_most_once` effect

**Found by.** The core tester, and as PAR1 the parts tester.

**Symptom.** A request was cancelled, or expired, after two of its three parts had passed an `at_most_once` stage. Its outcome listed only the split.

**Cause.** The outcome and the checkpoint at the join had the timings of one part.

**Fix.** They take each stage that this part has not completed from another part.

The failure list and the timeline took the last listed stage for the failing one, and admission took the sum of the times for the time spent. They omit the added stages, which `Request.ParallelStages` names.

**Cost.** The times in `stages` can sum to more than the latency, if parts took different stages.

**Tests.** `TestSplitRequestsKeepTheirPromisesAcrossStageChanges`, `TestPartsUnderFaults`, `TestFailureNamesTheStageOfItsFailedPart`, `TestCostsAreLearnedFromTheStagesOfOnePart`.
