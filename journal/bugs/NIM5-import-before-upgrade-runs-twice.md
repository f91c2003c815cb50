# NIM5: one run before the cluster's upgrade made the next repeat every document

**Found by.** The tester of the fixes of the import.

**Symptom.** 20 of 20 ran twice. The fix of USR5 caused it.

**Cause.** Earlier gateways send no cluster ID, and the empty one counted as another cluster.

**Fix.** Without an ID on either side, the location decides.

**Tests.** `TestImportBelongsToOneCopyOfACluster`.
