# CD2: valid large outputs failed their `at_most_once` batch

- **Found by** the clients tester.
- **Symptom:** With 60 outputs of 30 MB in one response, all 64 requests ended as `effect_unknown`.
- **Cause:** A response could hold 1 GiB of outputs in total.
- **Fix:** At such a stage, each item may have that much. Other stages keep the limit, since they run again in smaller batches.
- **Cost:** Only `max_batch` bounds that worker's memory, as for a Go stage. If it runs out, the batch ends as before.
- **Test:** `TestEveryOutputOfAnAtMostOnceBatchMayHaveTheLargestSize` covers the limit at a small scale. The real case needs 8 GB, and was run by hand.
