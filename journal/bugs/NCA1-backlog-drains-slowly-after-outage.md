# NCA1: after an outage, a backlog drained six times more slowly

- **Found by** the tester of the capacity fixes.
- **Symptom:** 3,000 requests ended 45 to 50 s after 15 s of deferrals or declines, instead of 7 s. Now 6.5 s.
- **Cause:** Since [BKG2](BKG2-deferred-documents-stop-backlog.md), a deferred or declined request stayed isolated for good: in tiny batches, on a quarter of the workers.
- **Fix:** Each finished batch of such requests releases twice as many of the stream's to the usual queue, and the next deferral or decline isolates them again (`scheduler/deferred_release.go`). They share no batch with other requests there, so a bad document still pauses no worker for those.
- **Test:** `TestRequestsThatAnOutageHasDeclinedDrainAsFastAsOthers`, `TestReleasedRequestsShareNoBatchWithOthersAndAreIsolatedAfterADeferral`.
- **Cost:** A released request can reach a replica that is paused for deferred requests, until the next deferral is reported. That deferral scans the queue once.
- **Rejected:** Lifting the limits of the isolation queue, or using the quarantine queue. Neither leaves workers to interactive streams as the pool's queue does.
