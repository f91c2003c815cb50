# COR10: a backlog stopped on nearly idle workers if one had a slow link

- **Found by** the core tester.
- **Symptom:** 340 of 2,000 background requests ran, and then none.
- **Cause:** The ready workers that a background batch needs were computed from all healthy workers, but counted without the distant ones.
- **Fix:** Both include them.
- **Test:** `TestDistantWorkerCountsAsReadyForABacklog`.
- **Cost:** The worker that stays ready for a tight stream can be a distant one.
