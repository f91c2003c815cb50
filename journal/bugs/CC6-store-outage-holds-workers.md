# CC6: a store outage stopped the small requests of an `at_most_once` stage

- **Found by:** the clients tester (`store_outage_blocks_at_most_once_stage`).
- **Symptom:** From 20 s into an outage, half of another stream's small requests were refused.
- **Cause:** An output that cannot be computed again held its worker until the stage's timeout, once for each such batch.
- **Fix:** After the first failed write, the worker copies the results, retries in the background, and joins its shard under a new epoch. Dispatchers
  already await the batches of an earlier epoch, so the protocol is unchanged, and a drain still waits for the result.
- **Rejected:** Giving up after 10 s, which loses more results. Postponing the streams that had large outputs, which stops their small requests.
- **Cost:** A worker holds the outputs of up to five batches, and its crash leaves all of them in doubt. The fifth blocks it as before, which
  bounds the results that a long outage loses.
- **Test:** `TestReplicaRunsFurtherBatchesWhileAnOutputWaitsForTheStore`, `TestBatchOutlastsTheNextJoinOfItsWorker`.
- **Follow-up:** A tester showed that the first write's time counted toward the retries (TC8), which it no longer does.
  `TestFailedUploadDoesNotCountTowardTheRetriesOfItsOutput` covers that. See also [TC3](TC3-waiting-output-keeps-worker-out.md).
