# H9, D11: `fail_late` was not checked inside a group

- **Found by:** the history and dispatch testers (`history/fail_late_ignored_inside_group`, `dispatch/fail_late_ignored_in_group`).
- **Symptom:** A group's second stage started 1.5 s after the deadline, and committed its effect.
- **Cause:** Only dispatchers knew the deadline.
- **Fix:** A group's batch has the time left for each such item. The worker counts it from the batch's arrival, so it never fails an item
  early.
- **Cost:** The fields `Batch.fail_late_us` and `BatchResult.expired_items`.
- **Test:** `TestGroupLearnsWhenAnItemFailsLate`, `TestExpiredItemEntersNoFurtherMember`.
