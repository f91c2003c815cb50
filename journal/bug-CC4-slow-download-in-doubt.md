# CC4, CC7: a slow download failed or stranded its request

- **Found by:** the clients tester (`slow_download_fails_unstarted_requests`, `store_latency_strands_requests`).
- **Symptom:** Eight `at_most_once` requests ended as `effect_unknown` without a call of their handler. With `timeout: 500ms`, a store with a
  latency of 150 ms left a request without an outcome.
- **Cause:** Downloads counted toward the stage's timeout. One that exceeded it was in doubt, and a quarter of it without a byte was taken for an
  outage, which uses no attempt.
- **Fix:** The timeout stands still during a download, which fails only after 10 s without progress. The worker postpones the dispatcher's timeout
  as it does for uploads. A missing payload was also `effect_unknown` at such a stage, and is now `stage_error`.
- **Rejected:** Reporting the batch as declined. The request would end with the right code, but fail although it can succeed.
- **Cost:** With a `timeout` below 40 s, a silent store delays a reading worker once for 10 s. A store that trickles holds a worker until the
  download ends. A dispatcher of an earlier release still gives the batch up at its timeout.
- **Test:** `TestDownloadDoesNotCountTowardTheTimeout`, `TestMissingPayloadIsNoDoubtAtAnAtMostOnceStage`.
