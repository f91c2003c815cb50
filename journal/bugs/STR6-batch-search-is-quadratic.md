# STR6: with many `batch_by` values, forming a batch took quadratic time

- **Found by** the stress tester.
- **Symptom:** 10,000 requests with 500 values waited at a stage with `max_batch: 10000`. 10 to 23% of a stream at another stage was on time.
- **Cause:** `findReadyCandidate` tried every request as an anchor, and each `build` scanned the rest of the window. Only `max_batch` requests of other keys made a candidate ready. Routes that leave a span at different stages had the same search.
- **Fix:** 256 requests of other keys make it ready. A build, and the search, each end after skipping 65,536 requests.
- **Test:** `TestSearchForABatchDoesNotScanTheQueueForEachRequest`. Without the fix, one batch skips 12 million.
- **Cost:** With a `max_batch` above 256 and several keys, a partial batch leaves sooner.
