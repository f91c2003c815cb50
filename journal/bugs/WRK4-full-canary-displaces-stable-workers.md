# WRK4: a canary with a share of 1 left a partition without stable workers

- **Found by** the workers tester.
- **Symptom:** 18 of 40 requests failed on a crashing canary, beside an idle stable worker.
- **Cause:** Such a canary was of the same kind as the stable workers, so each partition got one of the two.
- **Fix:** A canary of any share is a kind of its own, and stands in for no stable worker.
- **Test:** `TestCanaryIsSharedOnlyForStagesWithoutAStableWorker`, `TestCensusNamesTheStagesOfACanaryOfAnyShare`.
- **Cost:** The last stable workers of a rollout serve all partitions.
