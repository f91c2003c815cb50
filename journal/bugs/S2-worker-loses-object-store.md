# S2, F6: a worker lost the object store after `member replace`

- **Found by:** the storage and connectors testers (`storage/upload_hangs_after_replacements`, `storage/oversized_output_stalls_worker`,
  `connectors/worker_loses_store_after_member_replace`).
- **Symptom:** Uploads never finished. Without a store, an oversized output blocked the worker for its timeout.
- **Cause:** The worker asked only the log nodes of its start for the store's settings.
- **Fix:** Each batch carries the settings. Asking the worker's known hosts would not do, since they may all be dedicated dispatchers. A
  dispatcher's word that there is no store counts once no leader has answered.
- **Cost:** The field `Batch.store`, which adds the store's URL to each batch.
- **Test:** `TestObjectStoreOfTheBatchNeedsNoLogNode`, `TestBatchNamesTheFirstStageAndTheObjectStore`.
