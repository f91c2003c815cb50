# ST14, F9: a timeout discarded finished items with large outputs

- **Found by:** the stages and connectors testers (`stages/timeout_discards_large_outputs`,
  `connectors/timeout_drops_finished_large_outputs`).
- **Symptom:** Twelve of twelve finished neighbours of a hanging document ended as `effect_unknown`.
- **Cause:** Outputs are stored after the batch, which left them 300 ms after a timeout.
- **Fix:** Storing has only the store's timeout on progress. Meanwhile the worker suspends its watchdog and reports every 200 ms, and each
  report postpones the dispatcher's timeout.
- **Rejected:** Storing each output as its item finishes. A batch handler, and any Python stage, returns all its results at the timeout.
- **Cost:** The field `FromWorker.storing_batch`. Both the dispatcher and the worker must be upgraded.
- **Test:** `TestBatchOutlastsItsTimeoutWhileItsOutputsAreStored`.
