# D5: cancel hangs after hedge

Found by the dispatch tester. A cancel or `fail_late` hung after a hedged worker died.

- **Cause.** A queued hedge counted as a live attempt.
- **Fix.** Only batches count. When the last one ends, the hedge is stale and the request is queued.
- **Cost.** None.
- **Tests.** `TestRequestWhoseHedgeOutlivesItsBatchCanBeDeleted`.
