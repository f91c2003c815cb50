# TD3: an `at_most_once` batch that fitted its timeout was declined at half of it

- **Found by** a tester of the recent fixes.
- **Symptom:** Downloads took 5.5 of 10 s, and a batch handler 10 ms. 8 of 9 requests missed a deadline of 20 s.
- **Cause:** The fix of [CD6](CD6-item-starts-at-end-of-timeout.md) limited the downloads for every handler, although only per-item handlers promise each item half of the timeout.
- **Fix:** The limit on downloads was removed. `stage.PerItem` checks the time itself.
- **Cost:** Python's `per_item` looks like a batch handler to the worker, so it has CD6 again.
- **Test:** `TestBatchHandlerRunsAfterDownloadsThatTakeHalfOfTheTimeout`.
