# OF10: a backup omitted the large results of a cell whose chain lacked the store

- **Found by** the tester of the operator's tools.
- **Symptom:** The `config apply` that added `object_store` was killed between two cells. A backup exited with 0, and after its restore into a new store 3 of 10 confirmed results were `result_lost`.
- **Cause:** Workers and gateways use the newest chain of any cell, but the backup listed a cell's objects only if that cell's own chain had a store.
- **Fix:** It always lists them.
- **Same mistake elsewhere:** Such a cell does not sweep until it has the store, which only delays the removal. A restore gives all cells one chain.
- **Cost:** The command reads its copy once more, also for a cluster without a store.
- **Test:** `TestBackupHasTheObjectsOfACellWhoseChainLacksTheStore`.
