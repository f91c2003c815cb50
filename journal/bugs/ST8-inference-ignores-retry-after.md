# ST8: an inference worker kept calling after status 429

- **Found by:** the stages tester (`stages/inference_ignores_retry_after`).
- **Symptom:** Nineteen calls for rows of other shapes arrived inside the stated delay.
- **Cause:** Only a timeout or a failed connection stopped a batch's remaining calls.
- **Fix:** Any fault of the service does, and their items are unstarted. `retry_after_ms` was ignored beside `not_started` too, and now
  pauses the replica.
- **Cost:** None.
- **Test:** `TestRateLimitStopsTheCallsForOtherShapes`, `TestTimeoutOrServiceErrorAffectsOnlyItsOwnItem/delay_without_a_start`.
