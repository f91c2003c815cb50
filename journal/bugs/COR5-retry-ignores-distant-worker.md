# COR5: one failed call stopped a stage that had a worker with a slow link

- **Found by** the core tester.
- **Symptom:** The request had no second attempt beside two idle workers.
- **Cause:** A retry needed a healthy worker while one existed, but was offered neither the distant workers nor the stragglers.
- **Fix:** It is offered every idle worker, and waits at most 0.5 s for a trusted one that is busy.
- **Test:** `TestRetryRunsOnADistantWorkerIfNoOtherIsHealthy`.
- **Cost:** None measured.
