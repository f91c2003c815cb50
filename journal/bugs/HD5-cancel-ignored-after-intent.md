# HD5: an `at_most_once` stage started after its request was cancelled

- **Found by:** the core tester (`cancel_ignored_after_intent`).
- **Symptom:** At 1 s per sync, 8 of 10 cancelled requests ran, up to 1.8 s after the cancel.
- **Cause:** The host checked cancellations before it requested the intent. The fix of HC7 had repeated only the check of `fail_late` after the wait.
- **Fix:** The host checks both before it sends the batch, and revokes the intent. The leader then ends the request as `cancelled`.
- **Elsewhere:** The host's queues and new batches, and the leader's outboxes, inventories and resends check both. The leader's `dispatch` and `handleIntent` check only
  the cancellation, and the host checks `fail_late` after them.
- **Cost:** Such a cancel waits for one more commit.
- **Test:** `TestCancellationAppliesAfterASlowIntent`.
