# SG3: seed 30287 of `TestHostWithoutWorkers` exceeds the capacity of its first stage

- **Found by** a run of seeds 30000 to 30299, which CI does not use. It fails with and without the fix of SG1, and has one slot per worker.
- **Symptom:** `no_progress`: a request has no committed outcome 2 s after the partition began. Its last stage ended 9 ms before that.
- **Cause:** The first stage is `at_most_once` with `max_batch: 1` and one worker, which serves about 75 requests a second. It ran 148 batches in those 2 s, and its only gap over 30 ms was one of 88 ms. The request waited in that backlog.
- **Fix:** The test waits up to 2 s longer while an `at_most_once` stage starts a request every 0.1 s. Seeds 1 to 400 pass; three failed before. It still fails if a host that is cut off keeps its queue.
