# CC4, CC7: a slow download failed or stranded its request

- **Found by:** the clients tester (`slow_download_fails_unstarted_requests`, `store_latency_strands_requests`).
- **Symptom:** Eight `at_most_once` requests ended as `effect_unknown` without a call of their handler. With `timeout: 500ms`, a store with a
  latency of 150 ms left a request without an outcome.
- **Cause:** Downloads counted toward the stage's timeout. One that exceeded it was in doubt, and a quarter of it without a byte was taken for an
  outage, which uses no attempt.
- **Fix:** At such a stage, the batch counts as declined. After a failed read, the stall timeout grows by twice the latency that probes measure.
  A missing payload was also `effect_unknown` there, and is now `stage_error`.
- **First attempt:** e3492e9 stopped the timeout during a download. A tester then showed that a slow link held every worker (TC5), that a stage
  started long after a `fail_late` deadline (TC1), and that a pause of 2 s failed the batch (TC2). It was reverted.
- **Cost:** A download that never fits the timeout takes three timeouts for each attempt, and uses attempts only after the deadline.
- **Test:** `TestDownloadThatExceedsTheTimeoutUsesNoAttemptAndEnds` (since [NCN4](NCN4-slow-downloads-used-attempts.md), such an item is postponed), `TestLatencyAboveTheStallTimeoutStrandsNoRead`,
  `TestMissingPayloadIsNoDoubtAtAnAtMostOnceStage`.
- **Tests of the revert:** `TestFailLateItemDoesNotStartAfterADownloadThatOutlastsTheTimeout` (TC1), `TestDownloadHoldsSmallItemsForAtMostTheTimeout` (TC5).
