# PC2: a local store moved between two directories

**Found by** the tester of the recovery fixes: `result_lost` after an upgrade and a rollback of a directory that 05b570c had restored.

**Cause.** An empty `objects/` that the operator had created attracted the store, until 05b570c wrote beside the directory.

**Fix.** The store is inside only if `objects/CLUSTER_ID` exists there, which a restore by this release always creates. No later write changes the choice.

**Cost.** None.

**Test.** `TestEmptyObjectsDirectoryDoesNotMoveALocalStore`.
